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
This concerns only logs without an identity. Equal ones with an identity are one record, which a client sent to both.

No recovery can be right here. Let the merged files hold the rows `s e x` and `s e y`, and let each have been merged twice, so that its lineage names only files from after the fork.

1. `s` and `e` were stored before the fork. There is one record `e`.
2. Only `s` was, and each history then stored an `e` of its own. There are two.

The files are the same, and `e` left no id. To keep both rows is right in the second, and in the first doubles every log without an identity that the histories share, which can be the whole store. So one is kept, the command exits with 3, and the other file stays until it expires.
Only a column that names each row's flush could tell, at a cost to every stored row, and no file that exists has one.

## Review
A second engineer's 126 random recoveries had restores, syncs of several histories and files that were put back. None left out a record of a sound file, and only those that exited with 3 doubled any.
