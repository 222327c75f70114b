# KN60: On a node that also ingests, any busy program starves the queries

- **State:** partly fixed
- **Test:** `runtimes::tests::other_programs_do_not_outrank_queries`, which failed before as a `known_issue_`; in `cpu`, `cores::tests`, which were written with their code; open: `runtimes::tests::known_issue_large_queries_yield_to_every_program`

## How it showed
[The fault checker failed on busy machines](../testing-promises.md). In independent testing, beside four busy loops on two cores and with no writes, a node with every role gave 26 answers where a query node gave 171.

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
On an idle one, [five runs](N-acks-fall-under-overload.md#after-queries-lost-their-niceness) acked 104,000 to 119,000 records a second, which is 81 to 109% of their peaks.

## Cost
The table's first three rows, which were not timed again. Each poll on such a node takes a lock twice.

## Still open
Large queries run only on idle cores, and large statements at a niceness of 9, on any node. So other programs still starve those. [A cure was tried](KN56-queries-time-out-in-the-storm.md). Merges yield to other programs too, though less than before.
