#!/bin/bash
# Runs three of the benchmark's loads at once, on one build and 32 cores, and prints a digest of each.
#
#     bench/loads.sh STRATUM FOLDER          # 20M records: ten users, engineers, dashboards
#     bench/loads.sh STRATUM FOLDER large    # 200M records: heavy users, engineers, dashboards
#
# FOLDER keeps the loaded store and the full reports. Give each build its own.
set -eu
stratum=$1 folder=$2 size=${3:-small}
lab=${LAB:-target/release/stratum-lab}

bench() {
    local name=$1 cores=$2
    shift 2
    rm -f "$folder/$name.json"
    taskset -c "$cores" "$lab" bench --binary "$stratum" --keep "$folder/store" --json "$folder/$name.json" "$@" \
        >"$folder/$name.log" 2>&1 || tail -n 2 "$folder/$name.log"
}

# Kinds come in the order of the report's table.
digest() {
    jq -r --arg name "$1" --arg columns "$2" '
        def to(n): (. * n | round) / n;
        "\($name): worst \(.worst_everyday_p99_ms) failed \(.failed) wrong \(.wrong) stale \(.stale) unchecked \(.unchecked)"
        + " queries \([.kinds[].queries] | add) least \([.kinds[:14][].queries] | min)"
        + " cores \(.cost.node_cores | to(100)) lab \(.cost.lab_cores | to(100))"
        + " in \(.ingest.records_per_second | round) ack \(.ingest.ack_p99_ms)"
        + " claimed \(.cost.claimed_requests) served \(.cost.served.requests) B/record \(.store.bytes_per_record | to(10))"
        + " written \(.store.write_amplification | to(10))",
        (.kinds | {
            p50: map(.p50_ms), p99: map(.p99_ms), GETs: map(.mean_requests | round), MB: map(.mean_bytes_read / 1e6 | to(10))
        } | to_entries[] | select(.key | inside($columns)) | " \(.key) \(.value | join(" "))")' "$folder/$1.json"
}

load() {
    [ -f "$folder/store/manifest.json" ] ||
        bench load 0-31 --records "${RECORDS:-$1}" --engineers 0 --dashboards 0 --rate 0 --duration 1s
}

mkdir -p "$folder"

# In each set the nodes take the first eight cores, and the benchmark and S3 the rest.
if [ "$size" = large ]; then
    load 200M
    bench heavy 0-9 --preset heavy --duration 60s --check-one-in 4 &
    bench engineers 10-20 --preset engineers --duration 125s &
    bench dashboards 21-31 --preset dashboards --duration 125s &
    wait
    digest heavy "p50 p99" || true
    digest engineers "p50 p99 GETs MB" || true
else
    load 20M
    bench ten-users 0-9 --preset ten-users --think 1s --duration 60s &
    bench engineers 10-20 --preset engineers --duration 90s &
    bench dashboards 21-31 --preset dashboards --duration 70s &
    wait
    digest ten-users "p50 p99 GETs MB" || true
    digest engineers "p50 p99" || true
fi
digest dashboards "p50 p99"
