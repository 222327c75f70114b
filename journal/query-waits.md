# What a query waits for, besides its own computing

**The problem.** At [the true rate](true-rate.md), 90% of a query's time in the crowd was the queue for a core. But even six people, on cores that were half idle, met this in the slow-query log:
a count that used 117 ms of CPU and no GET had queued for 3.1 s. And a query that waited for nothing else still paid for a read of the lease, and for the slowest GET of each round.

**The roofline.** A small query should wait for a core no longer than one row group takes, a few milliseconds. A round of GETs cannot beat the bucket's median, 30 ms. The lease should add nothing to a query that makes a GET.

All runs here shared their machine with compilers, at a load of 50 to 200 on 32 cores. Waits for the bucket bear that well. Waits for a core do not, so **the changes to the queue have no clean measurement**.

## The queue for a core

Permits put the smallest query first, but only for decoding. Every task still went through tokio's queues in the order in which it woke. A task that had been given a permit first called `yield_now`,
which tokio defers until the thread has run out of work or has made 61 more polls. Beside a scan, each of a small query's steps could so wait for dozens of the scan's. That cause is from reading the code; it was not traced.

| option | |
|---|---|
| Send queries to the back sooner | Tried before: it [starves the dearer everyday ones](query-priority.md) |
| A thread pool of our own | Loses tokio's paused clock in tests, and `block_in_place` for slow patterns. Not built |
| **Our own run queue, polled by a few tokio tasks** | Chosen. Every poll goes by the query's present rank, so a rank is no longer fixed on joining the queue, and a task changes threads without being spawned again |

With 40 people and 40 dashboards on a fifth of the services, the median panel took 48.7 s before and 8.1 s after. That is one run each, both overloaded. The second had a timeout of 20 s instead of 60, got 3.4 cores instead of 2.9, and
no longer walked 16,000 entries at each change of the catalog. It shows no more than that nothing got worse.

### Which query goes first

A query's urgency is its age plus 100 ms, halved for each doubling of its size: highest response ratio next. A deadline of arrival plus a multiple of the size would be cheaper to sort by. But in an overload it becomes
first come, first served, and a trace then waits as long as a scan.

These are p99s in ms from a **simulation** of one node with 3.3 cores, for 15 minutes. People ask 6.7 times a second, for a mean of 30 ms of CPU (70%), 200 (25%) or 1,500 (5%). Every 30 s, 333 panels come within 5 s. Each query has two waits of 70 ms.

| | panels of 20 ms: small | panel | rows | panels of 35 ms: small | panel | rows |
|---|--:|--:|--:|--:|--:|--:|
| smallest first, as before | 195 | 227 | 596 | 216 | 714 | 1,850 |
| with ageing | 192 | 226 | 629 | 234 | 723 | 1,646 |
| **and all under 128 ms by age alone** | 209 | 266 | 576 | 385 | 571 | 1,191 |
| the same under 256 ms | 274 | 365 | 546 | 583 | 695 | 867 |
| by age alone | 1,904 | 3,155 | 1,779 | 2,058 | 3,874 | 1,901 |

Ageing by itself does little for a p99: it is there against timeouts. What matters in a burst is not to tell everyday queries apart. 256 ms is better still for the worst class, but takes the smallest far past their own target.
No order makes up for the cost of a panel: at 35 ms the burst alone fills the node, nearly.

A task carries its query's age to a peer, or it would queue twice.

**Ageing made one thing worse.** The window's builds had accounts like queries', and aged too. On nodes that got one core each, builds fell behind, and queries with no work at all then queued for 3.7 s behind the backlog.
A run at full size (b0256928) had that fault too, and in it every kind of query waited 25 to 35 s, even an old trace. That fits, but was not shown to be the cause.
Background work now has a fixed age. A test holds that order; neither run was repeated.

## The lease, and hedging

A query now starts on the leader's word, and holds back its answer, its error and its previews until the lease confirms that. If it does not, or shows that a clock had stood still, the query runs again.
Streamed SQL and searches in pieces cannot run twice, and wait first as before. A first version gave the leader 100 ms before it fell back, and the simulation's test of a paused leader failed by that wait.

Hedging was chosen by a **simulation** of rounds of 20 GETs, with a median of 30 ms and a p99 of 150.

| repeated when slower than | more GETs | one round: p50, p99 | three | five |
|---|--:|--:|--:|--:|
| 95.5%, as before | 5% | 105, 174 | 311, 429 | 519, 665 |
| 80% | 20% | 84, 147 | 258, 356 | 431, 554 |
| 50% | 50% | 71, 138 | 220, 318 | 369, 491 |
| **50%, and again after as long** | 58% | 70, 111 | 213, 277 | 356, 435 |

The second repeat is nearly free, and cuts the p99 most. Only queries under 64 MB get that, and only while the node has under 256 GETs in flight. A dropped request closes its connection,
which at this rate would be a TLS handshake for every second GET, so losers of up to 128 kB are read to their end.

Measured with real nodes and that latency: 800 counts of 20 files, with no cache, three at a time, so that they share some GETs. One run each, side by side.

| | p50 ms | p99 ms | GETs a query |
|---|--:|--:|--:|
| neither | 168 | 268 | 10.4 |
| the lease beside the query | 141 | 226 | 7.7 |
| eager hedging | 139 | 231 | 16.1 |
| **both** | 105 | 158 | 11.6 |

## The network's window

A page of rows rereads up to 100 MB in one round, in replies too small to widen the window from its 24 MB. Queries under 32 and 128 MB may now fill eight and six windows, where they had four and three.
That was not measured by itself. On a link of 2 Gbit/s such a round now delays a look-up for longer.

## An outage

Every query used to wait out its own retries. Now a read that has used them up has the bucket asked about a name that does not exist, which tells an outage from one bad object. From then on each read gets one attempt, so the first answer ends it.

| a bucket that gives 500s | failed after | and named |
|---|--:|---|
| the first query | 3.8 s | the object store |
| the next three | 130 to 150 ms | the object store |
| past the stale limit | 206 ms | the bucket, where it had been the leader |

The first still waits, since a blip of a second must fail no query.
