#!/usr/bin/env bash
# The main benchmark at full size, laid out for 32 cores, 128 GiB of memory and 80 GiB of free disk.
#
#     bench/main.sh FOLDER [FLAG...]
#
# FOLDER holds `stratum` and `stratum-past`. The flags override those below. The first run of a
# server makes its recording and its month, in place of any other server's. See docs/benchmarks.md.
set -euo pipefail
folder=$1
shift
# The recording fills the disk, so the month and the nodes' caches share the memory.
export TMPDIR=${IN_MEMORY:-/dev/shm}
exec "$folder/stratum-past" --binary "$folder/stratum" \
    --keep "${ON_DISK:-/tmp}/stratum-past" --keep-month "$TMPDIR/stratum-past" \
    --slowdown 3 --warm-up 20s --duration 50s --cache-size 2GiB --check-each 0 "$@"
