#!/bin/bash
# Runs the OpenTelemetry Collector on Linux, and keeps it from two states in which it drops what it has queued.
#
#   collector.sh [collector.yaml [more flags for the Collector]]
#
# OTELCOL names the program. STRATUM_QUEUE_BYTES is what each of its three queues may hold.
# Send SIGTERM only to this script, or SIGINT to all its processes: for systemd, KillSignal=SIGINT.
set -eu

fail() {
    echo "collector.sh: $*" >&2
    exit 1
}

config=${1:-$(dirname "$0")/collector.yaml}
directory=$(sed -En "s/^ +directory: *[\"']?([^\"'#]*[^\"'# ]).*/\1/p" "$config" | sort -u)
[[ $directory == /* && $directory != *[$'\n$']* ]] || fail "$config must have one directory, as an absolute path"
mkdir -p "$directory"

# A queue's file can take three times what it holds, and the positions in files get a sixteenth of that.
declare -A sixteenths=(
    [exporter_otlp_grpc__logs]=48 [exporter_otlp_grpc__traces]=48 [exporter_otlp_grpc_files_logs]=48 [receiver_filelog_]=3
)
declare -A allocated
own=0 shares=0 missing=0
for file in "${!sixteenths[@]}"; do
    (umask 077 && : >>"$directory/$file")
    allocated[$file]=$(($(stat --format '%b * %B' "$directory/$file")))
    own=$((own + allocated[$file])) shares=$((shares + sixteenths[$file]))
done
free=$(($(stat --file-system --format '%a * %S' "$directory")))

# By default up to 4 GiB, within half of the room, or what was reserved before. A request can have 64 MiB.
step=$((64 << 20))
steps=$(((own > free ? own : (own + free) / 2) * 16 / shares / step))
export STRATUM_QUEUE_BYTES=${STRATUM_QUEUE_BYTES:-$((step * (steps < 2 ? 2 : steps > 64 ? 64 : steps)))}

# The Collector must write to a queue to take a request out, and drops the request if it cannot.
# What is allocated beyond a file's end cannot be taken by other programs.
declare -A wanted
for file in "${!sixteenths[@]}"; do
    bytes=$((STRATUM_QUEUE_BYTES / 16 * sixteenths[$file]))
    if ((bytes > allocated[$file])); then
        wanted[$file]=$bytes missing=$((missing + bytes - allocated[$file]))
    fi
done
# Checked first, since an allocation that fails keeps what it got.
((missing <= free)) || fail "$directory needs $((missing - free)) more bytes: make room, or set a lower STRATUM_QUEUE_BYTES"
for file in "${!wanted[@]}"; do
    fallocate --keep-size --length "${wanted[$file]}" "$directory/$file" || fail "cannot reserve room in $directory"
done
echo "collector.sh: each queue may hold $STRATUM_QUEUE_BYTES bytes" >&2

# A start deletes the requests that were in flight and then writes them back, and a signal would end it in between.
# But a Go program that inherits SIGINT as ignored ignores it until it is ready for it. So that is sent until it works.
trap '' INT HUP
HOSTNAME=$HOSTNAME setpriv --pdeathsig KILL "${OTELCOL:-otelcol-contrib}" --config "$config" \
    --feature-gates stanza.synchronousLogEmitter "${@:2}" &
collector=$!
stop() {
    trap '' INT TERM
    while kill -INT "$collector" 2>/dev/null; do sleep 0.1; done
}
trap stop INT TERM
# The first wait ends early if a signal comes.
wait "$collector" || wait "$collector"
