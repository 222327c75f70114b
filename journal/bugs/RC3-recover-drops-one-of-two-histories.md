# RC3: `recover` exits with 0 and drops one of two histories

- **State:** fixed, but for rows that were stored without a delivery
- **Found by:** a tester of c796b1d
- **Test:** `accidents::histories::two_histories_that_merged_the_same_records_are_recovered_with_each_once`, which was seen to fail with the server of c796b1d, and `equal_records_of_two_histories_are_both_kept`, with that of 831e09a; and `accidents::resending::lines_of_two_histories_that_are_equal_to_the_nanosecond_are_both_kept`, which failed on 9246220c

## How it showed
Nodes ran on a copy, and the rest of the original was then synced into it. The recovery that the refusal advised lacked all that the original had taken meanwhile.

## Cause
It passed over every file below the newest checkpoint's floor.

## Fix
It passes over only those that the checkpoint [accounts for](fixed/RC2-a-second-sync-is-lost.md), and that no checkpoint or commit of another history names. Each other sound file is a doubt, so a plain recovery refuses.
With `--keep-all` the strangers are planned for by their own lineage, and keep the rows that the other files lack (`catalog/src/rebuild/strangers.rs`). A flush gives up a row only if its id is stored too. No stranger is deleted before it expires.

Both histories may have merged what they shared with their own records, so a merged stranger gives up each row that equals one of the other files. At first that left out one of two records that were equal in every field.
No recovery could tell: the files `s e x` and `s e y` are the same whether `e` was stored before the fork, or once by each history. So a row now keeps its *delivery* (`dedup/src/identity/deliveries.rs`), and rows are equal only if that is too:

| the row | its delivery |
|---|---|
| a log in a block without an identity | a hash of its request, or a random number if that has no id |
| any other record that came under a key | a hash of the key |
| a log in a block whose identity chance could repeat | a hash of the block |
| a span, a log with a uid, a log that was stamped on arrival, or one in a block with certain times | none |

It follows the signatures in the column `_types`. So the store's format stays 4, and earlier releases read such files, and keep the deliveries when they merge them.

## Cost
A row group has 8 more bytes for each such block or request that it has rows of, 13 for a key, times the different signatures among them, before compression. Its rows need wider codes for those.
Of 50,000 short logs with milliseconds, merged, each took 12.3 bytes before. It takes 12.9 if they came in blocks of 5, and 13.3 in blocks of 50 whose times interleave.
Logs without an identity that are sent again after their file was lost are there twice if that file is put back.

## Still open
One of two equal records is still left out if neither has a delivery: both were stored by 831e09a or earlier, for which no fix is possible, or both are logs in different blocks with certain times.
The latter takes two histories that each got the same line from the same resource, at the same microsecond or nanosecond. A delivery for every block would tell those apart. But it would cost every store room for most of its logs, and double what a client has sent to both histories in different cuts, which is the likelier cause of such rows.
No format could be right in both cases. Let one history get the block `e x`, and the other `e y`. Either a client cut the records `e`, `x` and `y` anew when it sent them again, or two threads logged `e` in the same nanosecond. The nodes get the same bytes, so whatever they store, one `e` is lost in the second case or doubled in the first.
That delivery for every block was built, in one line of `note_weakness`, and undone. The known issue's test then kept both records. But on real nodes, 60 logs that one history got in two blocks and the other in three became 120, where they are 60 now.
To spare those, a recovery would have to compare the two histories block by block, and count a match only where the shared rows have an identity together. That has not been built. It needs the same room in every store.
A mark of the history in each row, such as its leader's epoch, would cost next to no room. But it would double even what was sent again unchanged, as the runbook advises after every restore.
The command exits with 3, and the other file stays until it expires.

## Review
A second engineer's 126 random recoveries had restores, syncs of several histories and files that were put back. None left out a record of a sound file, and only those that exited with 3 doubled any.
A third had nodes of c796b1d and 831e09a read and merge rows with deliveries, in a rolling upgrade. SQL, searches, Jaeger and Flight SQL answered as without them, and none showed one. They did cause [a double](N-deliveries-double-a-retry-in-another-history.md).
The three known issues that became passing tests assert exact counts, and are stricter than they were.
A fourth checked the argument about `e x` and `e y`. It shows that no format is right in both cases, but not that the loss is the only choice: within one history `e` is stored twice, and no promise forbids that. Hence the attempt above.

## How it ended
The delivery for every block was put back, since where evidence is lacking the record is kept. So the loss has become a double: logs that two histories got in different cuts are kept twice, with exit 3, whatever their times.
By the figures above it costs up to about a byte a log. A million generated records took 71.1 MB on 9246220c and 68.6 MB with it, in one run each, which shows only that the order of merges matters more.
Of two equal rows that were both stored before this, one is still left out, or all that two histories share would double. That ends as they expire.
