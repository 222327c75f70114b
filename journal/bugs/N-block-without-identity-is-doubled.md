# N: A block without an identity is doubled if its 200 is lost

- **State:** proved: no fix is possible for what is left, and [the manual](../../docs/deduplication.md#what-cannot-be-decided) states it
- **Test:** `a_block_without_an_identity_is_kept_each_time_that_it_comes`

## How it showed
One line with a time in milliseconds is stored, its reply is lost, and the client sends it again.

## Cause
Nothing in such a block tells a retry from a new event.

## Fix
None is possible. In one history a proxy swallows the 200 and the client sends its request again. In another the 200 arrives, and an equal event follows. The node sees the same bytes, connections and times,
and one history wants one row and the other two. A double does less harm than a loss, so both are kept. E12 narrowed it to a reply that is lost, or a commit that has left already.

## Cost
None.

## Still open
A few logs with coarse times, such as a single line from Node's SDK, are stored twice if their 200 is lost and they are sent again. No server can tell that from the same line logged twice. Give each log a `log.record.uid`, or the request an `Idempotency-Key`.

## How it ended
The proof was checked again and holds. Its test now asserts the side that is taken.
