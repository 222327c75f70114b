# N: A cut piece that is too small to have an identity is doubled

- **State:** proved: no fix is possible for what is left, and [the manual](../../docs/deduplication.md#what-cannot-be-decided) states it
- **Test:** `a_cut_piece_without_an_identity_is_kept_again`

## How it showed
Three logs are stored as one block, and come again as two and one. The last is stored twice.

## Cause
One log out of a block, or a run with fewer than 16 coarse times, can equal new events by chance: threads that log one line do get the same nanosecond.

## Fix
None is possible. In one history a proxy swallows the 200 and the client sends its request again. In another the 200 arrives, and an equal event follows. The node sees the same bytes, connections and times,
and one history wants one row and the other two. A double does less harm than a loss, so both are kept. E06 narrowed it to pieces without an identity of their own.

## Cost
None.

## Still open
If a Collector cuts a retried block of logs, a piece of one log, or of fewer than 16 different coarse times, is stored twice. No server can tell it from new, equal lines. Give each log a `log.record.uid`.

## How it ended
The proof was checked again and holds. Its test now asserts the side that is taken.
