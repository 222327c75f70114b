# Sick nodes

Commit 52141bb handled clean deaths, in about 5 s, and nothing in between. A query node without the bucket stayed ready and failed 22% of all queries. A leader 800 ms
from the bucket kept the lead. A bucket at its quota stopped the lease, and so every query. And the lease was written every 0.6 s, which GCS and R2 refuse.

## A takeover in two seconds

It took 2.5 s of waiting for the lease to stay unchanged, and then 1.3 to 2.8 s to open SlateDB. The wait protects only freshness: fencing keeps the commits.

| option | why not |
|---|---|
| renew four times a second, over four names | $52 a month, idle |
| take a refused connection as proof of death | a firewall or a proxy says the same of a live leader, which would go on confirming old snapshots |
| a promise from the standby over the network, as in Raft's leader leases | the leader then stalls whenever its standby does |
| **the leader reads its lease; a rival writes it at any time, and then waits** | chosen |

A read that finds the lease still its own is as good as a renewal, once rivals wait *after* their write in place of before it. So the wait (1.3 s) and the opening overlap. Writes
remain only as a sign of life, every 1.15 s. That costs $12 a month in place of $22. A takeover writes the lease less than a second after the last renewal; a store that refuses that delays it by as much.

Since a takeover is now safe at any moment, *when* is only a question of not disturbing a working leader. A standby that has lost its leader pings it again, itself and through three peers, as SWIM does.

Opening SlateDB was some thirty round trips in a row. Its compactor now starts afterwards, the log is listed in place of a binary search, and the log and the small tables are fetched while it fences.

| `check --scenario failover --faults 15 --seed 11050`, seconds without an ack | before | without the tables | now |
|---|---|---|---|
| `kill -9` of the leader | 4.4 to 5.6 | 1.7 to 2.0 | 1.5 to 1.8 |
| SIGTERM, and rolling restarts | 2.2 to **3.4** | 1.1 to 2.5 | 0.9 to 1.7 |

One run each, at the stand-in's usual latency. The last two shared their machine with other runs.

Wrong guesses:

- I had the rival write itself in as the holder at once. The simulation holds that only the node which the lease names ever answers, and failed. A rival now writes itself in as the *successor* first.
- I opened the ledger right after that write. With conditions ignored at that moment, a live predecessor overwrote the fence in 4 runs of 500. The opening now waits until both must have read the lease again; seed 3633 showed that the predecessor alone was not enough.
- A confirmation lasted 1.2 s, always. A bucket whose reads took 1.5 s then had no leader at all, and was taken for a silent one. The lease now says when its holder counts on 3 s, and a late reply counts as a sign of life.
- Then two rivals took the lease from each other for ever, since each waited 3.25 s and had patience for 2.5. That failed 2% of the seeds.

The scenario that stops the conditions during a takeover missed its mark once takeovers came 1.7 s sooner. It still runs with its old times, and again with times that hit: 168 runs of 500.

## Health

| option | why not |
|---|---|
| thresholds on a node's own latency | a slow bucket makes every node unready |
| every node probes all the time, and reports to the leader | $1 a month a node, so $500 for an idle fleet of ingesters; and no verdict without a leader |
| compare the latency of real requests | nodes ask for different things, and one that has shed its load has nothing to show that it is well again |
| **probe only on suspicion, and ask peers to do the same** | chosen: nothing while all is well |

A link of 100 Mbit/s has an ordinary round trip once its load has left, so a slow query is cause to read 4 MiB, and a slow write only to read nothing. Queries are passed on after one bad round,
since that is cheap. Readiness waits for two or three, and the lead for five.

## A full bucket

Reading the lease is what keeps a leader valid without a write. When its ledger fails it stays on, and serves the last version that it published, until a new object can be written again.
If it dies meanwhile there is no leader: nobody can prove that a replica is current without fencing. Opening SlateDB read-only was not built.

## No compactor

Every query opens every flushed file, and [making that cheap](small-files.md) only put off the end. Merging a file once is far less work than opening it for every query, so the query nodes now
stand in for a missing compactor. Two ingesters made 100 files a second, which is three times what 500 make at 30 s flushes; six query cores, 200 engineers, once each:

| minutes without a compactor | 1 | 2 | 3 | 10 |
|---|---|---|---|---|
| before: files; worst everyday p99 | 6,229; 8 s | 12,261; 32 s | 18,026; 25 queries failed | not run |
| with stand-ins | 449; 2.0 s | 592; 1.3 s | 1,302; 2.1 s | 803; 6.1 s |

None of 22,527 queries failed. The worst minute had a p99 of 13.7 s, since the merges take their cores. It was not run with 500 real ingesters, nor at 680 files a second.

## On real machines

Three query nodes and two ingesters of two cores, two catalog nodes of one, the S3 stand-in and the compactor on machines of their own; 200 engineers asking the everyday kinds of thin data, and
100,000 records a second. The machines were virtual. Two runs, with one fault after another. A p99 is that of the worst kind in the fault's minute, so about its second slowest query of 170.

| fault | aim | first run | second run |
|---|---|---|---|
| a query node loses the bucket: not ready after; p99 | 5 s; 2 s | 2.7; 1.7 | 2.5; 1.6 |
| its link falls to 100 Mbit/s: p99 | 2 s | **3.5** | **3.7** |
| it gains 200 ms: p99 | 2 s | **2.1** | 1.9 |
| the leader is 800 ms from the bucket: the next leads after; no ack for | 15 s | 9.8; 3.9 | 9.7; 3.9 |
| the leader is killed: no ack for | 2 s | 1.9 | 1.8 |
| it loses the bucket; its peers | 4 s | 3.3; 2.9 | 3.9; 3.1 |
| an ingester is cut off: not ready after | 5 s | 3.5 | 2.8 |
| the bucket is at its quota: queries that failed | 0 | 2, as a query node was killed. It was ready again in a second | 0 |

No query failed in the other rows. A narrow link takes over 4 s to reach its verdict, and the queries of those seconds are probably the tail. While the bucket was silent, queries that needed it failed, and
writes were refused, 99% within a second. The second run had no wrong answer. The first was not checked, since the stand-in ran out of memory after its last fault.

Still wrong:

- Five of 40,000 refusals in the first run, and one of 14,000 in the second, took over 10 s. The cause is not known.
- When a silent bucket returns, the standby often replaces the leader that has just recovered, which adds 2 s to the outage.
- A leader that loses its peers is not ready only after 6.3 s, since it is deposed first.

## A round that ended just too early

Once the simulated workload had changed, seed 11 of `nodes_that_are_cut_off_together_are_not_ready_within_5_s` failed. The first guess was that the second renewal was seen too late, and a longer wait for it changed nothing. A trace showed the cause: a round ended after 2.8 s of silence, just short of the 3 s that make a holder out of reach, and the next ended after 4.9 s. A round now waits for the rest of that silence too, for up to 0.9 s.

## The thresholds as built

- A node whose requests are slow times a read of the bucket, and asks up to four peers to do the same. It is unhealthy (*sick*, in logs and metrics) if a peer is over twice as fast and 100 ms faster, or has a leader while it has none.
- A slow read does not count while its own work fills its processor. A query node is also unhealthy if it is busy, can get under half of its cores, and most of those peers can get twice as many. A quota, other programs or a hypervisor can cause that; a slower clock is not noticed.
- A busy query node gets a fraction of its cores: It forwards its queries after about two seconds, and stops being a home after about five. It then spins on all its cores for 0.3 s in every 5, and returns once it gets 70% of them.
- A registrar is much slower to reach than other nodes: The leader moves its shards after five slow pings in a row.
- A flush is slow for another reason: After 4 s, that tenant's requests of over 32 KiB are refused while it has more in flight than it finishes in that time. Its writes get a 503 once 17 s and the flush interval have passed since they were decoded.
- Freshness rests on no clock. Each ack, fresh snapshot and deletion waits for a read of the leader's lease that was sent after it began. So a leader that was paused, suspended or cut off answers nothing, deletes nothing and counts no time until it has read its lease again.
- When the leader dies, acks resume within 6 s, and usually in 2 s. Queries get stale answers meanwhile: Another node with the `catalog` role must be running. An overloaded standby waits out the lease, which takes about 2 s of the 6. On a folder, a paused leader is replaced after about 3 s. On GCS and R2 it can take longer.
