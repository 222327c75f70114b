# N: A bad sector in a folder is taken for an outage for ever

- **State:** fixed
- **Found by:** a tester of 08b98cd, on real processes, with a preloaded library for the disk
- **Test:** `folder_sectors::tests::only_what_a_working_disk_keeps_failing_to_read_is_damage`, for the rule, which is new. The tester's case fails on 08b98cd and passes now.

## How it showed

One file gave `EIO` at every read. If it was a rollup, `count(*)` got a 503 for good. If it was a data file, `stratum verify` never got past it, and `stratum recover --keep-all` exited with 1.

## Cause

Every I/O error of a folder counted as an outage.

## Fix

After its last attempt a read is made again in parts of 64 KiB. One that gives `EIO` twice, though after each try a file beside it can be written and synced, reads as zeros (`store/src/folder_sectors.rs`). Checksums then find it, so every reader treats it as any other damage. A disk that has failed as a whole takes no write, and so stays an outage.

## Cost

Each read of such a file takes about two seconds of retries first, and damage is confirmed by three reads.

## Limits

A node or command that may not write the folder still sees an outage. So does any reader of a file other than a data file, index, rollup or summary; the error names it.
