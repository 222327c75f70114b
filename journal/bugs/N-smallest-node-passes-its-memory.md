# N: A node of 128 MiB with every role passes its memory while it merges

- **State:** open
- **Test:** `tests::poison::known_issue_the_smallest_compactor_keeps_within_its_share` in `compact`

## How it showed
With `--memory 128MiB` and 50 MiB of 2 kB lines of prose, a node peaked at 133 and 143 MiB in two runs, and e3ae1b8 at 142. Four other kinds of wide rows stayed
within 128 MiB, and all five within 256.

## Cause
A merge of two small files may take 60 MiB (`Limits::LONE_JOB_BYTES_MIN`), so every compactor may hold that much. Such a node can spare 34.

## Fix
Not attempted yet. Stopping jobs at 34 MiB would leave full row groups unmerged. Either small compactors write smaller row groups, or a node that merges beside other
roles needs a higher least `--memory`.

## Cost
None.

## Still open
A node with every role and less than about 200 MiB of `--memory` can pass it while it merges wide rows: by 15 MiB in the worst run. Give such a node 256 MiB.
