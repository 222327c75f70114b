# SQL in worker processes

## The problem

DataFusion trusts its SQL. Planning is exponential in several ways and never yields, and much of what it allocates is outside its
memory pool. We bounded each stage with a guard of 3,000 lines ([bad-input.md](bad-input.md)), which was a list of known attacks. A hundred
hostile queries from outside still found one that aborted a node. The guard also refused a quarter of an analyst's honest queries, and
joins and windows that did not fit were told to try again, for ever.

## Options

| | isolation | cost |
|---|---|---|
| Keep the guard | Only against what is on the list | Refuses honest SQL. Commit 76a063f has it |
| A process for each statement | Whole | Starting a process and DataFusion's session for each, and 1,800 panels at once are 1,800 processes of about 20 MB |
| A pool, each worker held for a whole statement | Whole | A statement mostly waits for the bucket, so eight workers would serve eight at a time |
| One worker that runs many statements at once | The node is safe, but one crash ends all SQL, and nothing says whose fault it was | Least |
| **A pool whose workers are released while scans run, and a new process for each large statement** | Whole: a worker computes for one statement at a time | Two round trips, and the copies below |

Only the last was built. `crates/worker/src/lib.rs` says how it works.

## What crossing costs

Five kinds of panel in SQL, on 10M records in a folder store, everything cached, on 8 cores. The machine was overloaded by other work, so
only the processor time means much. It is that of the node and its workers together; runs alternated.

| 3,600 statements, 1,800 at once | ms of processor each | p99, s |
|---|--:|--:|
| In the node, with the guard | 4.5, 3.5, 3.9 | 14.0, 6.9, 7.3 |
| Any worker takes the second step, and mostly plans again | 9.7, 6.1 | 16.6, 18.1 |
| **The second step waits for the worker that has the plan** | 5.0, 5.0, 5.2 | 8.2, 14.6, 11.2 |

So crossing adds about 1.2 ms to a statement, a third of the cheapest. We had aimed at 10%, and miss that for cached panels. Searches and
Jaeger's API do not cross at all. We have not profiled where the time goes.

## Memory

The kernel limits each worker (`RLIMIT_DATA`), so an allocation of 2 GB fails before it is touched. Dividing the memory among workers in
advance would give a lone join a sixteenth of it. So each may have 60% of `--memory`, and a thread kills the largest when all together
have more than the node leaves.

A hash join cannot spill. A statement that runs out of memory is planned again with sort-merge joins and small batches, if none of its
rows has been sent. [shuffles.md](shuffles.md) has what that took.

One run on the same node, with `--memory 4GiB`, 7.9M logs and 2.1M spans. Peaks are of the node and its workers together:

| | s | peak, MiB |
|---|--:|--:|
| Spans joined to their parents | 8.8 | 1,098 |
| `trace_id IN (SELECT trace_id FROM logs)` | 14.3 | 849 |
| `GROUP BY body`, 6.4M groups | 42.0 | 2,269 |
| `row_number() OVER (PARTITION BY service ...)` | 30.2 | 1,726 |
| Logs joined to themselves on body, time and host | over 60 | 1,829 |
| 600 endless or exploding statements at once, with a deadline of 15 s | 15.4 at most, as their client saw it | 3,482 |

Beside those 600, 92 trace look-ups took 45 ms at the median and 146 ms at worst. On an empty store, while one tenant held 600
endless statements, another's ten counts took 4 to 100 ms. An idle node with one worker is 97 MiB on an empty store. With 5M records and all roles it is 160 MiB, 35 s after a query, against an aim of 150.

## Wrong guesses

- That a statement could keep its scan while it waits for a dedicated worker. A scan that stands still holds what it has decoded ahead, and
  three of those took a 512 MiB node to 562 MiB. It now drops the scan, and starts it again.
- That a batch could be sent as it is. Views share their pages, so a batch may be far larger on the wire than its rows, or far smaller.
- That planning again would be cheap. It is most of a cached statement's cost.

## What stricter tests found

When the guard went, the hostile tests gave every statement 700 ms and ignored its outcome. They now bound how late it ends, give attacks on
memory the time to grow, and name the outcome. That showed:

- **Nested texts were no longer answered.** Three maps around `body`, or eight steps of `MAP` or `lag` over `[body]`, passed 300 MiB on 1,000
  rows. Each step copies the list of buffers behind the texts, which the guard had kept short. `sql/buffers.rs` now does that for projections.
- An array past 2 GiB, and `range(1000000000)`, were called invalid. They are now too large.
- The statement that was to keep the optimiser past its deadline takes 70 ms. It stays as a test of that, and an endless constant takes its place.
- One attack on memory, a `CASE` of 30 large subqueries, was still running after 12 s. It gets 10 s, and may end at its deadline.
- For `lag` with a default of 200 kB, the node itself held 258 MB at its peak, in the one run that we looked at. The test allows 320 MiB.

An independent review found those tests still weaker than the guard's. So they were written again (`query/src/tests/hostile`):

| it found | now |
|---|---|
| Attacks on planning and patterns got 700 ms, and could end in any way | Each names its one outcome. Only those that take many seconds get a short deadline, and must meet it |
| Any crash of a worker was called "too large" | The node reads the worker's last words. Only a failed allocation or an overflowed stack is the statement's fault, and any other crash is a 500 |
| Only the node's memory was bounded, at 320 MiB | The node gets 64 MiB, and node and workers together 320, as `/proc` shows them |
| Only the node's timer was tested | After each statement, no worker may use another 200 ms of processor |

The 258 MB above were a bug: the size of an answer left out its texts. One case was looser than under the guard, which cut the work into slices: a text that is copied for every
row of flags took 200 MB in its worker. `regexp_like` now takes such rows a few at a time, and the test holds it to 64 MiB again.

## An hour of hostile SQL

A node of 4 cores and `--memory 4GiB`, on 20M records. Eight clients send every hand-made attack and 12,000 of the fuzzer's, with deadlines of 0.3 to 5 s. Every three minutes
600 endless statements come at once, for 20 s. Beside them one client looks up traces, and another tenant counts.

A first run was stopped after ten minutes. Of 20,313 statements, 11 ended over 200 ms late, by up to a second, since writing a large answer as JSON ignored the deadline. And one got
a 500, for a panic of Arrow's that means "too large". Both are fixed.

The hour then passed, on a build from before the scans' new scheduler (cb06dce). Of 125,418 statements none got a 500, and the latest ended 92 ms after its deadline.
Memory peaked at 3,531 MiB of 4,096. All 29,441 look-ups were answered, with a p99 of 70 ms and a worst of 1.4 s. The other tenant's worst count, of 10,724, took 549 ms.

## Honest statements

On 20M records, with 2 cores and `--memory 4GiB`, one run each: six chained CTEs 1.9 s, a `CASE` of 40 patterns 16 s, a list of 10,000 ids 0.8 s, `count(*) OVER ()` 5.3 s,
`GROUP BY body` 28 s, `row_number()` by service 5.3 s, `error.{0,300}timeout` 1.0 s, `->>` 2.1 s, and the logs joined to themselves 38 s.

## Everyday statements, again

Five kinds of panel on 5M records, on a machine of 2 cores, alternately with commit 52141bb, which has no workers. Each figure is of 3,600 statements, after a first run that fills the caches:

| | 52141bb | cb06dce |
|---|--:|--:|
| 200 at once: ms of processor each | 2.15, 1.72, 1.85 | 2.53, 2.32, 2.36 |
| p99, ms | 442, 249, 303 | 388, 340, 344 |
| 1,800 at once: ms of processor each | 2.19, 2.00, 2.07 | 3.20, 3.07, 2.81 |
| p99, s | 2.9, 2.8, 2.6 | 4.0, 3.8, 3.1 |

**That is 28% and 48% more processor, against an aim of 10%.** It includes all else that changed between the two, summaries and the scheduler among them. In a profile of an earlier build, the
kernel and Arrow's IPC, which crossing adds to, were about a tenth of the time, and DataFusion's planning, which both commits do, over a third. We made the monitor read `statm` from an open file,
and spared statements without a join their round trip for estimates. Neither was timed alone. What is left to gain is mostly in planning less.

## Not built

A bound on the time that the node takes to compile a statement's patterns: each is bounded, but not their number.

**A statement refused for the node's memory.** On a busy machine, two statements that need about 10 MB were told that they needed over 256 MiB. For a moment after it is
spawned, a child shows its parent's memory, so the monitor now measures a worker only once its command line has changed. That cause was inferred, and no test forces it.
