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
