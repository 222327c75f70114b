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

## The third run: where do slow acks come from?

**The questions,** written before it. With 16 shards, and senders on machines of their own:

1. Is the ack p99 of 14 s the rig's or the server's, and in which step of a write does the time go?
2. Who reads nine times the ingested bytes when nobody asks?
3. What do the crowd and 3,000 alert rules meet that the replay does not show?

## The long run

**The questions,** written before it. Do the rate, the acks, the backlog and people's waits stay level for 20 minutes, beside 3,000 alert rules? What does the loss of a writer and a query node cost?
Do four registrars of 6 cores, in place of two of 4, shorten the acks' tail?
