# The order of logs that have the same time

**The problem.** Java's and Node's loggers count milliseconds, and syslog counts seconds, so a process writes many lines at one time. A page was ordered by time and then by every
column shown, which gave cursors the total order that they need, and put `COMMIT` before `BEGIN` and a stack's frames before its error. The order was known on arrival and
thrown away: a file keeps a service's errors apart, so not even a row's position had it.

Times and ids must not change, and the order can be no part of a row's likeness to a retry.

| option | |
|---|---|
| Add nanoseconds to the time, as `stratum ingest` does for a file | Changes what was sent, and the ids with it |
| Number the equal times within a request | Free, but a batch boundary splits a millisecond, and an SDK without batching sends each line alone |
| Keep a full sequence in flushed files, and have merges reduce it to a rank | Nearly free. But two merged files can share a time, and nothing then says which came first. Merges also copy row groups unread |
| The catalog's version when the flush began, with a count of the node's flushes at that version | Written first, since it needs no clock. **Wrong:** an idle ingester's version can be seconds old, and a request without ids never asks the leader. A line sent to that node after another node's ack would sort first. Asking would add a round trip to every ack |
| The cluster's own clock | It comes from the bucket's `Date`, so nodes differ by up to a second |
| **The millisecond in which the flush began, by the node's clock, and the row's place among equal times in that flush** | **Chosen.** A request that follows an ack is later by at least an upload and a commit, which is far more than NTP's error. A wrong clock misorders only equal times of different nodes |

Within one request, equal times are ordered by the observed time before their position. An SDK groups a batch by logger, so the position alone would put all of one logger's lines first.

**One column or two.** Packed into one integer, every delta between rows of different flushes is over 32 bits wide. As two, `_place` is mostly NULL or tiny, and `_arrival` takes a dictionary where a
service is busy and deltas where it is quiet.

**Numbering by service was dropped.** It is cheaper, but needs the service in the sort key before the place. Then the order of old rows, which have neither column, would have changed, and a
search that is paged across old and new nodes during an upgrade could repeat or skip rows. With places counted across services, rows without the columns sort exactly as before.

**Most fine times get no arrival.** A log whose time has digits below the millisecond, is alone at that time in its flush, and lies strictly inside its block's times can equal only a log that its own
sender sent out of order. Without this rule every row would pay what the millisecond rows below do.

## Cost

Bytes a log in the merged file, from Parquet's own metadata. Ten senders, one request a second each for 20 s, one node on a folder; one run each. *Busy* is one service on 100 hosts at 40 logs a second each. *Quiet* is 1,000 services at 3 a second.

| clock | busy: `_arrival` + `_place` | quiet |
|---|--:|--:|
| nanoseconds | 0.10 + 0.00 | 0.63 + 0.01 |
| milliseconds | 0.67 + 0.14 | 0.30 + 0.19 |
| seconds | 0.03 + 0.35 | 0.35 + 0.99 |

A flush sorts its rows once more, by time; that was not timed. Both columns lie with the wide ones, so a page of rows needs no further request and a scan of narrow columns reads no further byte.
An older release refuses to merge a file with a column that it does not know, so they are filled only from feature level 1 on. Rows that were stored earlier keep their order by text.
