# RC3: `recover` exits with 0 and drops one of two histories

- **State:** partly fixed
- **Found by:** a tester of c796b1d
- **Test:** `accidents::histories::two_histories_that_merged_the_same_records_are_recovered_with_each_once`; open: `known_issue_equal_records_of_two_histories_are_kept_once`. It was seen to fail with the server of c796b1d.

## How it showed
Nodes ran on a copy, and the rest of the original was then synced into it. The recovery that the refusal advised lacked all that the original had taken meanwhile.

## Cause
It passed over every file below the newest checkpoint's floor.

## Fix
It passes over only those that the checkpoint [accounts for](RC2-a-second-sync-is-lost.md), and that no checkpoint or commit of another history names. Each other sound file is a doubt, so a plain recovery refuses.
With `--keep-all` the strangers are planned for by their own lineage, and keep the rows that the other files lack (`catalog/src/rebuild/strangers.rs`). A flush gives up a row only if its id is stored too. No stranger is deleted before it expires.

## Still open
Both histories may have merged what they shared with their own records, so a merged stranger gives up each row that equals one of the other files. If each history stored a record of its own, and the two are equal in every field, one is left out.
To keep both would double all that they shared. A log of merges would tell a file that has no shared row, which is the common case; for one that mixes both, only a column that names each row's flush could. Neither was built.

## Review
A second engineer's 126 random recoveries had restores, syncs of several histories and files that were put back. None left out a record of a sound file, and only those that exited with 3 doubled any.
