# KN60: On a node that also ingests, any busy program starves the queries

- **State:** fixed
- **Test:** `runtimes::tests::other_programs_do_not_outrank_queries`, which failed before as two `known_issue_` tests. Written with their code: `runtimes::tests::decoding_and_encoding_rank_above_queries_of_every_size`, `cores::tests` in `cpu`, and `pacing::tests` in `worker`

## How it showed
[The fault checker failed on busy machines](../../testing-promises.md). In independent testing, beside four busy loops on two cores and with no writes, a node with every role gave 26 answers where a query node gave 171.

## Cause
Queries ran at a niceness of 10, to protect acks. That ranks them below every other program too, and a thread cannot take it back.

## Fix
Queries, their transfers and their shared SQL workers keep the node's priority, and step aside themselves (the crate `cpu`). Each poll of a query, and each step of a statement, waits for a core that writes have left.
While there is none, queries get a tenth of the process's CPU time. How many cores a node really has is read from how much longer its writes take than they compute. Merges now count their niceness from that of ingest.

With the first version, the same case gave 192 answers against 218.

## What was tried first
The first version charged only polls and steps. Fully optimised, on an otherwise idle machine, in turn with e4404e80:

| | e4404e80 | first version |
|---|--:|--:|
| two cores that queries saturate, 10,000 records a second: ack p50, p99 ms, in three runs | 208 to 226, 508 to 572 | 232 to 246, 492 to 711 |
| the same at 50,000 | 251 to 269, 570 to 663 | 293 to 304, 685 to 796 |
| queries answered then | 3,251 to 3,722 | 2,739 to 2,945 |
| `--scenario overload`: thousands acked, of the peak | 101 of 99; 129 of 136 | 79 of 81; **73 of 100** |

No write was refused beside saturating queries. Of nine runs of `overload` for each build, seven were cut off by a limit of 150 s that was too short for their audit.

In overload, queries' threads had 24% of the core, where they had had 11%. Most of the excess was in transfers and in the runtime's own tasks. So those are now charged too, nothing is fetched ahead while queries are rationed,
and a node that refuses a write for want of processor keeps its cores for writes for 2 s. In two runs on a very busy machine they then had 14 and 24%.
On an idle one, [five runs](../N-acks-fall-under-overload.md#after-queries-lost-their-niceness) acked 104,000 to 119,000 records a second, which is 81 to 109% of their peaks.

## Cost
The table's first three rows, which were not timed again. Each poll on such a node takes a lock twice.

## Large queries
At first they kept their threads of the idle policy, and large statements their niceness of 9. So other programs still starved those, and so did a stream of small queries. [A cure that ran them in front for a while](../KN56-queries-time-out-in-the-storm.md) was not kept.

Now no query's thread has a lower priority than its node. Large queries take turns too, on every query node, and get the cores that writes and small queries leave. While there is none they have a ration of their own:
a tenth of the process's time beside small queries, and a tenth of the queries' ration beside writes. A poll that has run for 200 ms gives up its turn, and goes on as a large one.
A dedicated SQL worker knows nothing of turns. The node takes them in its place, 20 ms at a time, and stops the process with `SIGSTOP` while it waits for one.

On two cores, once each, on a busy machine with lightly optimised builds:

| seconds | 46e06746: alone | beside four busy loops | with this: alone | beside them |
|---|--:|--:|--:|--:|
| a scan of 500,000 logs for two regular expressions | 2.6 | **a 504 at 30** | 2.2 | 7.2 |
| a statement that hashes five million numbers | 1.4 | **25.7** | 1.6 | 3.5 |

Side by side at a load of 70, `--scenario overload` acked 71,000 records a second of a peak of 49,000 with this, and 78,000 of 110,000 with 46e06746, which **failed**. Those peaks say more of the machine than of the builds.

**Cost.** A small query shares its core with a large one until that one's poll ends, where the kernel used to interrupt it. Every poll on a query node takes the lock twice.
Large queries now outrank their node's merges, as small ones did, but for the live merges that acks depend on. And they no longer yield to the writes of another node on the same cores.
Decoding, encoding and merges still rank below other programs.
