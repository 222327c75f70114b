# The true rate on real machines

**The question,** written before any machine was borrowed. The [main benchmark](true-rate.md) replays writes that were recorded in slow motion, sends the leader no ids, and reads over loopback.
One machine of 32 cores cannot do otherwise, since writing alone takes more than that. So three things are unknown:

1. Do real writers and a real leader hold 1.9M wide records a second, with an ack p99 of 1 s and a level backlog?
2. Do queries wait as long as in the replay, when each byte crosses a network and merges go on for minutes?
3. If not, where is the replay too kind?

`bench/machines.sh` is each machine's part. It was rehearsed on one machine, with six addresses and 5,000 records a second.
