#!/usr/bin/env bash
# One machine's part in the benchmark at the true rate, with real ingest. See docs/benchmarks.md.
#
#     NAME=this-machine BUCKETS='b1 b2' SENDERS='s1' WRITERS='w1 w2' QUERIERS='q1 q2' bench/machines.sh PART [FLAG...]
#
# The flags go to `stratum serve`, or for the bucket and the crowd to `stratum-lab`. No port has a key.
set -euo pipefail
PATH=${BINARIES:-target/release}:$PATH
listen=${LISTEN:-0.0.0.0}

# urls PORT HOSTS: a list with commas.
urls() { xargs printf "http://%s:$1\n" <<<"$2" | paste -sd,; }

# A shard of the bucket: in memory, or with `--dir FOLDER` on a disk.
bucket() { stratum-lab s3 --listen "$listen:9000" --threads "$(nproc)" "$@"; }

# Makes and sends records as the crowd's machine tells it.
sender() { stratum-lab sender --listen "$listen:9100"; }

# With CORES, such as 0-3, the node keeps to those, and with ROUTER_CORES the router keeps off them.
# Replaced files go after 150 s, to fit the bucket.
node() {
    ${ROUTER_CORES:+taskset -c $ROUTER_CORES} stratum-lab s3-router --listen "$listen:9001" --shard "$(urls 9000 "$BUCKETS")" &
    export AWS_ENDPOINT_URL=http://$NAME:9001 AWS_REGION=us-east-1
    export AWS_ACCESS_KEY_ID=stratum-lab AWS_SECRET_ACCESS_KEY=stratum-lab
    ${CORES:+taskset -c $CORES} stratum serve --store s3://bench/store --no-auth \
        --http "$listen:4318" --grpc "$listen:4317" --peer "$listen:4319" --advertise "$NAME:4319" \
        --snapshot-lifetime 75s --query-timeout-max 60s --stale-limit 15s --role "$@"
}
catalog() { node catalog "$@"; }
writer() { node ingest,compact "$@"; }
query() { node query "$@"; }

# Loads two hours, and then sends and asks. A history of under 5,000 records a second gets too few
# summaries, and then every count scans it, and all the late live records that fall into it.
crowd() {
    stratum-lab bench --url "$(urls 4318 "$QUERIERS")" --ingest-url "$(urls 4318 "$WRITERS")" \
        --s3-url "$(urls 9000 "$BUCKETS")" --sender "$(urls 9100 "$SENDERS")" --outside-faults \
        --benchmark wide-days --span 2h --records "${RECORDS:-60M}" --rate "${RATE:-1.9M}" --gzip \
        --engineers "${PEOPLE:-200}" --dashboards "${PEOPLE:-200}" --last-minute --alone 0 "$@"
}

# An alert rule for each service that has logged.
rules() {
    local url rule='{"query": "service:\"@\" level:error | stats count()", "window": "5m", "every": "30s", "above": 1000}'
    url=$(urls 4318 "${QUERIERS%% *}")
    stratum sql --url "$url" --json 'SELECT DISTINCT service FROM logs' | cut -d'"' -f4 |
        xargs -P 32 -I@ curl -fsS -o /dev/null -X PUT --json "$rule" "$url/api/v1/saved/alerts/@"
}

trap 'kill $(jobs -p) 2>/dev/null || true' EXIT
case ${1:-} in
bucket | sender | catalog | writer | query | crowd | rules) "$@" ;;
*) echo "The part is bucket, sender, catalog, writer, query, crowd or rules." >&2 && exit 2 ;;
esac
