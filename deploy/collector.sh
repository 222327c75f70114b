#!/bin/bash
# Runs the OpenTelemetry Collector on Linux, and keeps it from dropping what it has queued.
#
#   collector.sh [collector.yaml [more flags for the Collector]]
#
# OTELCOL names the program. STRATUM_QUEUE_BYTES is what each of its two queues may hold.
# It restarts the Collector when a full disk needs smaller queues. To change its settings, restart the script.
# To stop it, send SIGTERM only to this script: for systemd, KillMode=mixed.
set -eu

# Bash can lose a signal that comes while it runs a command, or fail as it runs the trap. So this process only waits.
# The work is done by a second, which ignores signals, dies with the first, and stops once it gets a line from that.
# It has a session of its own, since even an ignored Ctrl-C can make bash hang.
if [[ ${1:-} != --worker ]]; then
    exec {worker_input}> >(trap '' HUP INT TERM && exec setsid setpriv --pdeathsig KILL "$BASH" "$0" --worker "$@")
    trap 'echo 2>/dev/null >&"$worker_input" || true' INT TERM
    trap '' HUP PIPE
    while kill -0 $! 2>/dev/null; do wait $! || true; done
    wait $!
    exit
fi
shift
is_told=false
is_stopping() {
    # Its input ends if the first process is killed.
    if ! $is_told && read -rt 0; then read -r && is_told=true || exit 1; fi
    $is_told
}

# It may have nowhere to say it, on a full disk. Nor may it use a here-string, which bash can put in a file.
say() { echo "collector.sh: $*" >&2 || true; }
fail() {
    say "$@"
    exit 1
}

# Checked before any room is reserved, since a reservation outlasts the script.
program=${OTELCOL:-otelcol-contrib}
command -v "$program" >/dev/null || fail "cannot find $program: install the OpenTelemetry Collector, or name it in OTELCOL"

config=${1:-$(dirname "$0")/collector.yaml}
directory=$(sed -En "s/^ +directory: *[\"']?([^\"'#]*[^\"'# ]).*/\1/p" "$config" | sort -u)
[[ $directory == /* && $directory != *[$'\n$']* ]] || fail "$config must have one directory, as an absolute path"
mkdir -p "$directory"

# Nothing here would guard that queue, or else send it.
[[ ! -e $directory/exporter_otlp_grpc_files_logs ]] ||
    fail "$directory has a queue for files: see \"Switching from file_log\" in docs/collector.md"

queues=("$directory"/exporter_otlp_grpc__{logs,traces})
declare -A allocated
for queue in "${queues[@]}"; do
    (umask 077 && : >>"$queue")
    allocated[$queue]=$(($(stat --format '%b * %B' "$queue")))
done
free=$(($(stat --file-system --format '%a * %S' "$directory")))

# For queues of $1 bytes: what their files want in all, and how much of that they lack. A file can take three times
# what it holds.
measure() {
    wanted=0 missing=0
    for queue in "${queues[@]}"; do
        bytes=$((3 * $1))
        wanted=$((wanted + bytes)) missing=$((missing + (bytes > allocated[$queue] ? bytes - allocated[$queue] : 0)))
    done
}

# By default up to 4 GiB: what was reserved before, or what leaves as much free as it takes. A request can have 64 MiB.
step=$((64 << 20))
for ((steps = 64; steps > 2; steps--)); do
    measure $((step * steps))
    if ((missing == 0 || wanted <= free - missing)); then break; fi
done
export STRATUM_QUEUE_BYTES=${STRATUM_QUEUE_BYTES:-$((step * steps))}
# On a full disk, a smaller queue can outgrow its room between two of the looks that `watch` takes.
((STRATUM_QUEUE_BYTES >= 128 << 20)) || fail "STRATUM_QUEUE_BYTES must be a number, and at least 134217728"

# The Collector must write to a queue to take a request out, and drops the request if it cannot.
# What is allocated beyond a file's end cannot be taken by other programs.
measure "$STRATUM_QUEUE_BYTES"
# Checked first, since an allocation that fails keeps what it got.
((missing <= free)) || fail "$directory needs $((missing - free)) more bytes: make room, or set a lower STRATUM_QUEUE_BYTES"
for queue in "${queues[@]}"; do
    bytes=$((3 * STRATUM_QUEUE_BYTES))
    if ((bytes > allocated[$queue])); then
        fallocate --keep-size --length "$bytes" "$queue" || fail "cannot reserve room in $directory"
    fi
done

# Each write to a queue copies its last three requests, to a place where they all fit. That takes room for two more copies.
# It is reserved here if as much stays free. Otherwise has_room finds it missing once the queue has grown.
copies_bytes=$((2 * (STRATUM_QUEUE_BYTES < 3 * step ? STRATUM_QUEUE_BYTES : 3 * step)))
for file in "${queues[@]}"; do
    bytes=$((3 * STRATUM_QUEUE_BYTES + copies_bytes))
    missing=$((bytes - ($(stat --format '%b * %B' "$file")))) free=$(($(stat --file-system --format '%a * %S' "$directory")))
    if ((missing > 0 && 2 * missing <= free)); then fallocate --keep-size --length "$bytes" "$file" || true; fi
done

# A start deletes the requests that were in flight and then writes them back, so a kill or a full disk would lose them.
# They are still in the queue's file, below the index of the next request to read. So that index is set back to the
# first of them, and their list is emptied. The Collector passes over the gaps that the requests already sent have left.
#
# The file is a bbolt database. Its last key, qmv0, has exporterhelper's PersistentMetadata as a protobuf.
# Each function below works on the file that `queue` names.

# Prints $3 numbers of $2 bytes each, from offset $1.
numbers() { od -Anone -v --endian=little --format "u$2" --skip-bytes "$1" --read-bytes $(($2 * $3)) "$queue"; }
number() { echo $(($(numbers "$1" "$2" 1))); }
# Writes the number $3 as $2 bytes at offset $1, durably.
put() {
    local byte escapes=
    for ((byte = 0; byte < $2; byte++)); do printf -v escapes '%s\\x%02x' "$escapes" $(($3 >> 8 * byte & 255)); done
    printf %b "$escapes" |
        dd of="$queue" bs="$2" seek="$1" iflag=fullblock oflag=seek_bytes conv=notrunc,fsync status=none
}

# Sets `page_bytes`, and `root` to the offset of the root page, by the later of the two meta pages whose checksums hold.
find_root() {
    local meta byte fnv transaction latest=-1
    (($(number 16 8) == 0x2ED0CDAED)) && page_bytes=$(number 24 4) || return 1
    for meta in 16 $((page_bytes + 16)); do
        fnv=0xCBF29CE484222325 transaction=$(number $((meta + 48)) 8)
        for byte in $(numbers "$meta" 1 56); do fnv=$(((fnv ^ byte) * 0x100000001B3)); done
        if ((fnv == $(number $((meta + 56)) 8) && transaction > latest)); then
            latest=$transaction root=$(($(number $((meta + 16)) 8) * page_bytes))
        fi
    done
    ((latest >= 0))
}

# Goes down from the page at offset $1 to its last key, which must be $2. Sets the offsets `element` and `value`.
find_last() {
    local page=$1 depth kind key branch=1 leaf=2
    for ((depth = 0; depth < 16; depth++)); do
        kind=$(number $((page + 8)) 2) element=$((page + 16 * $(number $((page + 10)) 2)))
        ((kind == branch)) || break
        page=$(($(number $((element + 8)) 8) * page_bytes))
    done
    ((kind == leaf && element > page && $(number $((element + 8)) 4) == ${#2})) || return 1
    key=$((element + $(number $((element + 4)) 4))) value=$((key + ${#2}))
    [[ $(numbers "$key" 1 ${#2}) == "$(printf %s "$2" | od -Anone -v --format u1)" ]]
}

# Sets `held` to the bytes that the queue counts, and the offsets `read_index`, `field` of the list, and `end`.
find_metadata() {
    local bucket
    find_root && find_last "$root" default || return 1
    # A small bucket lies in the value itself.
    bucket=$(number "$value" 8)
    find_last $((bucket ? bucket * page_bytes : value + 16)) qmv0 || return 1
    end=$((value + $(number $((element + 12)) 4))) held=0 read_index=0
    # Fields 1 to 4 are a tag and eight bytes each, and are left out if zero. Field 5 is the list.
    for ((field = value; field < end; field += 9)); do
        case $(number "$field" 1) in
            9 | 33) ;;
            17) held=$(number $((field + 1)) 8) ;;
            25) read_index=$((field + 1)) ;;
            42) break ;;
            *) return 1 ;;
        esac
    done
}

# Fails, and changes nothing, if the file is not laid out as expected.
rewind() {
    local list list_bytes=0 shift index first indexes
    find_metadata || return 1
    ((field < end)) || return 0
    for ((list = field + 1, shift = 0; list + list_bytes < end && shift < 28; list++, shift += 7)); do
        list_bytes=$((list_bytes | ($(number "$list" 1) & 127) << shift))
    done
    ((read_index > 0 && list + list_bytes == end)) || return 1
    read -rd '' -a indexes < <(numbers "$read_index" 8 1 && numbers "$list" 8 $((list_bytes / 8)))
    ((${#indexes[@]} * 8 == 8 + list_bytes)) || return 1
    first=${indexes[0]}
    for index in "${indexes[@]}"; do first=$((index < first ? index : first)); done
    # In this order, so that the next start can finish it. The value is cut short before the list.
    put "$read_index" 8 "$first" && put $((element + 12)) 4 $((field - value))
}

rewind_queues() {
    local queue lock
    is_rewound=true
    for queue in "$directory"/exporter_*; do
        [[ -s $queue ]] || continue
        # The Collector's own lock, which one that was just killed may still hold.
        exec {lock}<"$queue"
        flock --wait 30 "$lock" || fail "another Collector is using $queue"
        (rewind) || {
            is_rewound=false
            say "cannot rewind $queue: do not kill the Collector before it listens"
        }
        exec {lock}<&-
    done
}

# A SIGHUP makes the Collector read its settings again, and restart its queues without a rewind if they have changed.
# So it gets each file of settings as a variable, which nobody can change. The gate makes it see that nothing has.
flags=(--feature-gates service.partialReload) settings=()
set -- --config "$config" "${@:2}"
while (($#)); do
    if [[ $1 == --config=* ]]; then set -- --config "${1#*=}" "${@:2}"; fi
    if [[ $1 == --config && -f ${2#file:} ]]; then
        flags+=(--config "env:STRATUM_SETTINGS_${#settings[@]}")
        settings+=("STRATUM_SETTINGS_${#settings[@]}=$(<"${2#file:}")")
        shift
    else
        flags+=("$1")
    fi
    shift
done

# A queue counts its requests' records, but stores their headers too, so tiny requests can outgrow any reservation.
# So more is reserved while some is left. While the disk has no more, the queues may count only half of what that one
# did. The Collector then holds its senders up, and keeps the room that it needs to take requests out.
full_bytes=$STRATUM_QUEUE_BYTES least_bytes=$((STRATUM_QUEUE_BYTES / 32 + 4096))
declare -A used=()

# Near the end of what is reserved, it sets `bytes` to how far the file was ever written, and reserves more.
has_room() {
    local page_bytes first second sizes reserved free
    sizes=$(stat --format '%s,%b * %B' "$queue") || return 0
    # Less what must stay free for copies.
    reserved=$((${sizes#*,} - copies_bytes))
    ((${sizes%,*} + full_bytes / 2 > reserved)) || return 0
    # The file's size grows in large steps. Each meta page has the number of pages that were ever used.
    page_bytes=$(number 24 4) && first=$(number 56 8) && second=$(number $((page_bytes + 56)) 8) || return 0
    bytes=$(((first > second ? first : second) * page_bytes))
    ((bytes + full_bytes / 2 <= reserved)) || {
        free=$(stat --file-system --format '%a * %S' "$directory") && ((bytes + full_bytes - reserved <= free)) &&
            fallocate --keep-size --offset $((reserved + copies_bytes)) --length $((bytes + full_bytes - reserved)) "$queue"
    }
}

# Sets `is_short`, and `cramped` to a queue that has grown though it is short of room.
look_at_room() {
    local queue bytes
    is_short=false cramped=
    for queue in "${queues[@]}"; do
        bytes=0
        if [[ -s $queue ]] && ! has_room; then
            is_short=true
            ((bytes <= ${used[$queue]:-bytes})) || cramped=$queue
        fi
        used[$queue]=$bytes
    done
}

# The script's last run may have lowered the size. So at its start a backlog that is short of room counts as grown.
find_cramped() {
    local queue bytes held smallest=
    for queue in "${queues[@]}"; do
        if [[ -s $queue ]] && ! has_room && find_metadata && ((held > least_bytes && held <= ${smallest:-held})); then
            cramped=$queue smallest=$held
        fi
    done
}

# While the Collector is stopped, since its pages can be read only then.
resize_queues() {
    local queue=$cramped held=$STRATUM_QUEUE_BYTES
    if [[ $cramped ]]; then
        say "the disk is full, and $cramped is near the end of its room"
        find_metadata || true
        held=$((held < STRATUM_QUEUE_BYTES ? held : STRATUM_QUEUE_BYTES))
        STRATUM_QUEUE_BYTES=$((held / 2 > least_bytes ? held / 2 : least_bytes))
    elif ! $is_short; then
        STRATUM_QUEUE_BYTES=$full_bytes
    fi
    say "STRATUM_QUEUE_BYTES=$STRATUM_QUEUE_BYTES"
}

# Returns once the Collector has ended, must stop, or needs queues of another size.
watch() {
    until $needs_start || ! kill -0 "$collector" 2>/dev/null; do
        # Not with `read -t`, which can lose a line that comes as its time ends.
        for _ in {1..5}; do
            sleep 0.1 || true
            if is_stopping; then return; fi
        done
        look_at_room
        if [[ $cramped ]] && ((STRATUM_QUEUE_BYTES > least_bytes)); then needs_start=true; fi
        if ! $is_short && ((STRATUM_QUEUE_BYTES < full_bytes)); then needs_start=true; fi
    done
}

run_collector() {
    export "${settings[@]}"
    # It dies with this script, even if that has only just been killed.
    exec setpriv --pdeathsig KILL sh -c '[ "$PPID" = "$0" ] && exec "$@"' $$ "$program" "${flags[@]}"
}

# A signal would end the Collector as it starts. But a Go program that inherits SIGINT as ignored ignores it until it is
# ready for it. So that is sent until it works.
#
# A Collector that stops no longer listens, but waits for the requests in flight, and for senders that it holds up.
# In an outage that can take an hour. So for a restart it is killed after 2 s.
stop() {
    local began=$SECONDS
    while kill -INT "$collector" 2>/dev/null; do
        sleep 0.1 || true
        if $needs_start && $is_rewound && ((SECONDS - began > 2)); then kill -KILL "$collector" 2>/dev/null || true; fi
    done
}

needs_start=true is_short=false cramped='' collector=''
while $needs_start && ! is_stopping; do
    needs_start=false used=()
    rewind_queues
    [[ $collector ]] || find_cramped
    resize_queues
    look_at_room
    if is_stopping; then break; fi
    (run_collector) &
    collector=$!
    watch
    stop
    if $needs_start; then wait "$collector" || true; else wait "$collector"; fi
done
