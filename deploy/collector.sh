#!/bin/bash
# Runs the OpenTelemetry Collector on Linux, and keeps it from two states in which it drops what it has queued.
#
#   collector.sh [collector.yaml [more flags for the Collector]]
#
# OTELCOL names the program. STRATUM_QUEUE_BYTES is what each of its three queues may hold.
# STRATUM_HAS_LINKS, true or false, says whether files are included together with links to them.
# Send SIGTERM only to this script, or SIGINT to all its processes: for systemd, KillSignal=SIGINT.
set -eu

# Without a trap, bash drops a SIGINT that comes while it waits for a command.
is_stopping=false
trap is_stopping=true INT TERM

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
for file in "${!sixteenths[@]}"; do
    (umask 077 && : >>"$directory/$file")
    allocated[$file]=$(($(stat --format '%b * %B' "$directory/$file")))
done
free=$(($(stat --file-system --format '%a * %S' "$directory")))

# For queues of $1 bytes: what the files want in all, and how much of that they lack.
measure() {
    wanted=0 missing=0
    for file in "${!sixteenths[@]}"; do
        bytes=$(($1 / 16 * sixteenths[$file]))
        wanted=$((wanted + bytes)) missing=$((missing + (bytes > allocated[$file] ? bytes - allocated[$file] : 0)))
    done
}

# By default up to 4 GiB: what was reserved before, or what leaves as much free as it takes. A request can have 64 MiB.
step=$((64 << 20))
for ((steps = 64; steps > 2; steps--)); do
    measure $((step * steps))
    if ((missing == 0 || wanted <= free - missing)); then break; fi
done
export STRATUM_QUEUE_BYTES=${STRATUM_QUEUE_BYTES:-$((step * steps))}

# The Collector must write to a queue to take a request out, and drops the request if it cannot.
# What is allocated beyond a file's end cannot be taken by other programs.
measure "$STRATUM_QUEUE_BYTES"
# Checked first, since an allocation that fails keeps what it got.
((missing <= free)) || fail "$directory needs $((missing - free)) more bytes: make room, or set a lower STRATUM_QUEUE_BYTES"
for file in "${!sixteenths[@]}"; do
    bytes=$((STRATUM_QUEUE_BYTES / 16 * sixteenths[$file]))
    if ((bytes > allocated[$file])); then
        fallocate --keep-size --length "$bytes" "$directory/$file" || fail "cannot reserve room in $directory"
    fi
done

# Resolving links has risks of its own, so it is done only where `include` finds a file under two names.
files_with_two_names() {
    sed -En '/^ +include:/,/^ +[a-z_]+:/{/^ +(include:|-)/p}' "$config" | grep -o "/[^\"',]*" |
        while read -r pattern; do compgen -G "$pattern" || true; done |
        sort -u | xargs -r -d '\n' realpath -eq | sort | uniq -d
}
[[ $(files_with_two_names) ]] && has_links=true || has_links=false
export STRATUM_HAS_LINKS=${STRATUM_HAS_LINKS:-$has_links}
# It may have nowhere to say so, on a full disk.
echo "collector.sh: STRATUM_QUEUE_BYTES=$STRATUM_QUEUE_BYTES STRATUM_HAS_LINKS=$STRATUM_HAS_LINKS" >&2 || true

# A start deletes the requests that were in flight and then writes them back, and a signal would end it in between.
# But a Go program that inherits SIGINT as ignored ignores it until it is ready for it. So that is sent until it works.
trap '' HUP
(
    trap '' INT
    HOSTNAME=$HOSTNAME exec setpriv --pdeathsig KILL "${OTELCOL:-otelcol-contrib}" --config "$config" \
        --feature-gates stanza.synchronousLogEmitter "${@:2}"
) &
collector=$!
stop() {
    trap '' INT TERM
    while kill -INT "$collector" 2>/dev/null; do sleep 0.1; done
}
trap stop INT TERM
if $is_stopping; then stop; fi
# The first wait ends early if a signal comes.
wait "$collector" || wait "$collector"
