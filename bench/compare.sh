#!/usr/bin/env bash
# One system's turn in a comparison: four loads at once, each on eight of 32 cores. See docs/benchmarks.md.
#
#     bench/compare.sh load SYSTEM FOLDER    # once: loads a dense store and a wide one
#     bench/compare.sh ask SYSTEM FOLDER     # the four loads, on copies of those stores
#     bench/compare.sh write SYSTEM FOLDER   # the bytes and the CPU that a record takes, in new stores
#
# SYSTEM is `clickhouse` or the path of a `stratum`. Give each its own FOLDER, which also keeps the full reports.
set -euo pipefail
step=$1 folder=$3
lab=${LAB:-target/release/stratum-lab}
export RUST_BACKTRACE=0

warm=(--cache-size 8GiB --warm-up 20s)
if [ "$2" = clickhouse ]; then
    # It would store a request twice if that were sent again for want of an ack.
    system=(--system clickhouse --loose-percentiles --ack-timeout 5m)
    warm+=(--flag preload)
    # Installs it, which several loads must not do at once.
    crates/lab/src/bench/clickhouse/server/run --help >/dev/null
else
    system=(--binary "$2")
fi
dense=(--benchmark dense --records "${DENSE:-50M}" --keep "$folder/dense")
wide=(--benchmark wide --records "${WIDE:-8M}" --span 6h --keep "$folder/wide")
idle=(--engineers 0 --rate 0 --duration 1s)
crowd=(--cores 6 --everyday --duration "${DURATION:-45s}" --timeout 30s --settle-max 10s --check-each 2)

# bench NAME CORES FLAG...: prints a digest, or why there is none. ANY_CORES replaces every load's own, for a rehearsal.
bench() {
    local report=$folder/$1
    rm -f "$report.json"
    taskset -c "${ANY_CORES:-$2}" "$lab" bench "${system[@]}" --round false --json "$report.json" "${@:3}" >"$report.log" 2>&1 ||
        echo "$1 failed: $(grep -m 1 -A 3 '^Error' "$report.log" | head -c 300)"
    [ -f "$report.json" ] && jq -r --arg name "$1" --arg seconds "$SECONDS" '
        def to(n): (. * n | round) / n;
        "\($name), \($seconds) s: \(.wrong) wrong; " + if .kinds == [] then
            .store | "\(.records) records of \(.bytes_per_record | to(10)) bytes and \(.cpu_micros_per_record | to(10)) µs, backlog \(.backlog)"
        else
            "cores \(.cost.node_cores | to(100)), lab \(.cost.lab_cores | to(10)); \(.ingest.records_per_second | round) records/s"
            + (.classes | map("\n \(.name): \(.measured | "\(.p50_ms) \(.p99_ms) \(.failed)/\(.queries)") \(.alone.cpu_ms_each // 0 | round)") | add)
        end' "$report.json"
}

mkdir -p "$folder"
case $step in
load)
    bench load-dense 0-31 "${dense[@]}" "${idle[@]}" --settle-max 4m &
    bench load-wide 0-31 "${wide[@]}" "${idle[@]}" --settle-max 4m &
    ;;
ask)
    echo "class: p50 ms, p99 ms, failed/asked, CPU ms when asked alone (0 if it was not)"
    bench cold 0-7 "${dense[@]}" "${crowd[@]}" --alone 20 &
    bench warm 8-15 "${dense[@]}" "${crowd[@]}" "${warm[@]}" --alone 0 &
    bench foreseen 16-23 "${dense[@]}" "${crowd[@]}" "${warm[@]}" --alone 20 --foreseen --engineers 50 --rate 0 &
    bench wide 24-31 "${wide[@]}" "${crowd[@]}" "${warm[@]}" --alone 0 --rate 10k &
    ;;
write)
    bench write-dense 0-15 --benchmark dense --records 5M --span 7m "${idle[@]}" --settle-max 20s &
    bench write-wide 16-31 --benchmark wide --records 5M --span 7m "${idle[@]}" --settle-max 20s &
    ;;
*) echo "The step is load, ask or write." >&2 && exit 2 ;;
esac
status=0
for job in $(jobs -p); do wait "$job" || status=1; done
exit $status
