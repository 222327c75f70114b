# The true rate on real machines

**The question,** written before any machine was borrowed. The [main benchmark](true-rate.md) replays writes that were recorded in slow motion, sends the leader no ids, and reads over loopback.
One machine of 32 cores cannot do otherwise, since writing alone takes more than that. So three things are unknown:

1. Do real writers and a real leader hold 1.9M wide records a second, with an ack p99 of 1 s and a level backlog?
2. Do queries wait as long as in the replay, when each byte crosses a network and merges go on for minutes?
3. If not, where is the replay too kind?

`bench/machines.sh` is each machine's part. It was rehearsed on one machine, with six addresses and 5,000 records a second.

## The first run: ingest collapsed

Commit 1f0f46c9, before ids left the leader, once. The machines were virtual (AMD EPYC), with 176 cores in all: ten writers of 8, six query nodes pinned to 4 of their 6, a leader of 4, six of 8 for the bucket and the senders, and one for the crowd.
Their network is a tunnel that costs CPU, and gave a machine 400 to 500 MB/s at most. The cluster was held for eight minutes.

**The writers never held the rate.** Without any query, the first minute stored 0.74M records a second, and then next to nothing. Both tries ended when the benchmark's own call to a sender timed out on a full link, so no query was timed and no answer checked.

| where | what was seen |
|---|---|
| the leader | It received 460 MB/s, where the ids of 1.9M records are about 35. So the same ids were sent again and again. `IdSet::matching` had 42% of its CPU, and it held 3.1 GB of ids |
| a writer | A flush took 17 s on average, and senders resend after 30. Checking that a retry's files are sound then took 3 of its 8 cores and 230 MB/s, and often ended in a refusal, which brought another retry |

So it is a metastable failure: a slow leader causes retries, and a retry costs the leader and the writers far more than a write does. The replay could not show it. Its recording lets the leader compute at three times the writers' speed, and loopback never fills.

## The second run: writes hold, and a crowd breaks them

Commit 525f8532, with [registrars](registrars.md) in eight shards on three catalog nodes of 4 cores, and [the limits on retries](retry-floods.md). The rest was as before. The two changes were not tried apart. Each row is one run of three minutes.

| | records/s, by minute | ack p50, p99 ms | backlog, by minute | the final count |
|---|---|--:|---|---|
| no queries | 1.87M, 1.91M, 1.90M | 991, **14,337** | 1,556, 1,800, 1,657 files | exact, of 351M |
| 200 people and 200 dashboards | 1.93M, **0.93M** | | 1,477, 2,023 | not reached |

**Alone, the writers hold the rate,** on about 5 of their 8 cores. The leader used half a core and under 5 MB/s, and each of the others about 1.5 cores. But the acks miss their target of 1 s by far, and 4,647 requests were sent again.

**With the crowd, the bucket stopped answering in the second minute.** The first errors were GETs and PUTs that timed out, and clients of one sender that hung up. That sender shared its machine with a shard.
The host took 3 to 4 of that machine's 8 cores throughout both runs, and its link was at 400 MB/s. So the rig is the likeliest cause, of the slow acks too, but that is not shown. The run ended when a call to that machine timed out, and no answer was checked.

In the first minute, from empty nodes, the commonest kinds had medians of 0.6 to 2 s and p99s of 4 to 24 s. In the second, most queries failed. That is worse than the replay, which is too kind in these ways:

- **A byte costs more.** A query node read 120 to 190 MB/s, where the replay gives it 280.
- **Connections cost more.** Finding a free local port (`__inet_hash_connect`) took a quarter of a query node's transfer threads. Presumably each GET that is given up closes its connection.
- **A slow GET holds up more.** Panels spent most of their slowest waits before they reached the engine. That fits [waiting for an equal search](shared-searches.md) that is itself waiting for a slow shard.
- **Writers need the bucket too.** With no query at all, it served 1.2 GB/s, to merges, summaries, registrars and the local tier: nine times what was ingested.

Next time the bucket needs 16 shards, and machines that send nothing. Alert rules, the loss of nodes and a run of 30 minutes have not been tried. The two clusters took 52 core-hours.

## The third run: the 14 s were the rig's

**The questions,** written before it: is the slow tail of acks the rig's or the server's? Who reads nine times the ingested bytes? What does the crowd meet that the replay does not show?

Commit 1c871104, once, on 230 cores. The bucket had 16 shards of 4 cores, and the senders four machines of their own. Query nodes were pinned to 4 of 7 cores. The thin month had 20M records.
The host took up to 3 cores from some machines, and 2 of its 4 from one of the two registrars.

| | records/s | ack p50, p99 ms | p99 s: one term; one service; rows; a trace or an id |
|---|--:|--:|--:|
| no queries, 2 minutes | 1.90M | 1,075, 2,442 | |
| then 200 people and 200 dashboards, 3 minutes | 1.89M | 1,143, 2,629 | 17.5; 8.9; 14.5; 10.8 |

The final count was exact, and none of 1,900 checked answers was wrong. One histogram timed out.

**Who reads the bucket when nobody asks,** in MB/s, by the shards' and the nodes' counters. 122 MB/s stay.

| | read | written | |
|---|--:|--:|---|
| the local tier | 515 | | It copies every object that is written, also those that are replaced within a minute |
| writers | 504 | 509 | They write flushes 177, first merges 118, later merges 90, summaries 35, merges of summaries 58 and of indexes 27 |
| registrars | 93 | 258 | Ids, in two copies at each level. Two minutes later it was 172 and 403 |

So nothing reads in a loop: each of about four generations is read once to make the next, and once by the tier. The surprise is the registrars, which come to write nearly as much as all the writers.
Whether that levels off was not seen. None of this was changed.

**What the replay lacks.** A mean query spent about 1,500 of its 1,750 ms in the queue for a core, and used 65 ms of one. 865 reads of the tier a second were late, and 937 of 3,142 GETs a second were hedges.
Query nodes read 1.2 GB/s where their answers claimed 0.26, and each opened about 330 connections a second. Two whose host took 2 cores called themselves not ready now and then.

## The fourth run: alert rules, and two nodes destroyed

**The questions,** written before it: does all stay level for 20 minutes, beside 3,000 alert rules? What does the loss of a writer and a query node cost? Do more registrars shorten the acks' tail?
**There was time for only four minutes, so the first is still open.**

Commit a8b39a2f, whose speed should be that of the third run, once, on 248 cores. It had a leader and four registrars of 6 cores, each query node's router was kept off that node's cores, the month had 10M records, and 30 s of warm-up were not counted.
The host took next to nothing. One of ten writers and one of six query nodes were destroyed as minute 3 began, and stayed away.

| minute | records/s | ack p99 ms | the worst kind's p99 ms | backlog, files |
|---|--:|--:|--:|--:|
| 1 | 1.90M | 1,546 | 2,816 | 952 |
| 2 | 1.89M | 1,608 | 2,175 | 907 |
| 3, the loss | 1.91M | 1,668 | 12,021 | 896 |
| 4 | 1.90M | 1,405 | 8,366 | 1,073 |

Over all four, the p99s were 2.7 s for one term, 2.0 for one service, 3.6 for rows and 2.8 for a trace or an id. No everyday query failed, none of 2,972 checked answers was wrong, and the final count was exact.
One scan was given up with nothing to show. Before the loss the five surviving nodes evaluated 86 rules a second, which is their share. At the end 346 rules were firing and 2,654 were not, which nothing checked.

**Queries were several times quicker than in the third run, with the same design.** The quiet host, the router's cores, the warm-up and the thinner month were not tried apart. So one run on such machines says little about waits.

**Where an ack's time goes,** by the writers' own spans (`--trace-to`), as p50 and p99 in ms:

| | third run: two registrars of 4 cores | fourth: four of 6 |
|---|--:|--:|
| until a flush begins, from its first traced request | 270, 499 | 215, 447 |
| selecting ids, and asking the registrars | 202, **1,213** | 37, 196 |
| encoding, with its queue | 158, 1,024 | 131, **841** |
| the upload | 125, 542 | 114, 350 |
| the claim and the commit | 317, 765 | 230, 549 |
| the whole ack, at the sender | 1,143, 2,629 | 753, 1,546 |

So the registrars lacked processor in the third run: the busier one used over 2 of its 4 cores, half of that in the kernel, and the host took half of the other's. **The target of 1 s is still missed.** The longest tail is now encoding,
presumably because it shares its priority with live merges and summaries, which come in bursts of several threads. That was not tried. The two clusters took 120 core-hours, of which about 45 were idle.

## The fifth run: homes on a real network

**The questions,** written before it. [Homes](homes.md) send most of a query's work across the network, and the replay's is loopback. [Acks were shortened](quick-acks.md) only in a model, and one machine cannot write at the full rate.

1. What is the acks' p99 at 1.9M records a second now, and how many cores do the writers use?
2. With real writers and a real network, are people's waits as in the replay? If not, where is it still too kind?
3. What does the loss of a query node cost, now that every query depends on every home?

The fourth run's layout is kept, so that the two can be compared. It is the smallest that has held the rate.

Commit a506fcad, once, on 256 cores, with frame pointers and without alert rules. It has the order people, panels, scans, and the new admission, but not the later changes to pages, traces and transfers. One query node was cut off as minute 4 began.

    RECORDS=10M bench/machines.sh crowd --warm-up 30s --duration 5m --settle-max 2s --check-each 1

**The run failed at its end, so no answer was checked and there is no final count.** A shard of the bucket ran out of its 16 GiB as the crowd stopped, and the benchmark gave up when it could not read that shard's counters. The figures below are from the nodes' logs and metrics.
**The hosts were busy.** They withheld 0.2 to 2.0 cores of each query machine's seven, up to 2.0 of a registrar's six and up to 1.4 of a shard's four. The fourth run's took next to nothing, so the two cannot be compared after all.

| minute | records/s | backlog, files | people's queries that were not large: p50, p99 ms | panels: p50, p99 ms |
|---|--:|--:|--:|--:|
| 1 | | 1,517 | 235, 1,714 | 918, 5,308 |
| 2 | 1.89M | 1,863 | 464, 3,316 | 2,856, 17,193 |
| 3 | 1.90M | 2,064 | 774, 3,964 | 4,543, 14,300 |
| 4, one query node of six cut off | 1.90M | 2,287 | 756, 4,527 | 5,097, 18,952 |
| 5, without it | 1.90M | 2,420 | 1,284, 4,360 | 7,302, 24,786 |

Those are the server's times for all kinds together, and so are kinder than the main number. The benchmark saw no everyday query fail, and two scans.

1. **Acks.** By the writers' own histogram, 16% took under 0.5 s, 90% under 1 s and 99% under 2 s. The target is a p99 of 0.5 s. The writers used 53 cores, which is 28 µs a record against a target of 16.5. The backlog was not level.
2. **Waits.** The order of classes held: people hardly waited for admission, and panels did for half of their time. But people still spent 34 to 51% of theirs in the queue for a core, and their tasks on peers half or more. The nodes got only 2.6 to 2.9 of their four cores, since the host and the network's tunnel took the rest. The replay's nodes get all four, and its runs end before minute 2, where these waits doubled.
   Why they go on rising is not known. A query's CPU time stayed near 200 ms, so the likelier causes are the host and the growing backlog (guessed).
3. **The lost node** left the median as it was in its minute, and raised the p99 by a seventh. In the fourth run the worst kind's rose fivefold, but that is another measure, and a writer was lost too.

| where the CPU went, in minute 2 | |
|---|---|
| a query node | 59% in the front's threads, 22% in the back's, and 14% in transfers. Zstandard's sequences alone were 17% |
| two writers | 63% merging and 27% ingesting. Summaries were about 26%, merges of data files 17%, decoding OTLP 12%, and sentences 3%. No function had over 4% |

**For a run of half an hour** the bucket cannot be in memory: it reached 240 GB in six minutes, since replaced files stay for 150 s and the rest for good. That is over 700 GB in 30 minutes (computed), which needs about 64 shards of 16 GiB, or a retention of a few minutes.
The cluster was held for eleven minutes, and took 47 core-hours.

## Later runs

[Half an hour at the full rate](half-an-hour.md) has those. It also shows that the thin month of the third to fifth runs had no summaries, so their counts cost too much.
