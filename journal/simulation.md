# Simulating the catalog

Tests on real processes meet a few hundred faults an hour and cannot repeat one. The catalog's bugs need two or three to line up within
milliseconds. So its code takes time, randomness, tasks, storage and peers through three traits (`world.rs`), and `simulation/` runs it
on one thread, on Tokio's paused clock, with everything drawn from a seed.

## What is real

Everything but `system/`: the client's retries, the lease, recovery, commits, swaps, the feed, expiry and the collector. Calls between
nodes are encoded and decoded.

**SlateDB is not.** Its own simulation needs `cfg(dst)`, and a seeded `select!` needs `tokio_unstable`; either means compiling the
dependencies a second time, which takes 96 CPU-minutes. A map with an epoch stands in for it, and `simulation/contract.rs` runs one suite
against that, SlateDB in memory and SlateDB on a folder. Bugs inside SlateDB, in HTTP or in the folder's lock are left to the tests on real
processes. The ingester and the compactor are small models of the real ones.

Tokio's `watch` and an unbiased `select!` wake tasks in a random order, so the crate uses its own `Watched` and only biased selects.
`clippy.toml` refuses wall clocks, unseeded randomness and bare spawns. A test runs 50 seeds twice and compares a hash of every roll of the
dice and its time.

## A run

One to five nodes ingest, resend old requests, race to compact, query, read old snapshots again and change the retention. Three to
eleven faults overlap within about a minute: kill one or all, stop gracefully, pause, cut from peers or from the bucket (one way too),
a bucket outage. Some wait for a takeover and hit the newcomer. Up to 3% of messages are lost, and as many delayed by up to 8 s. Writers stall for
up to 18 s before or after their upload. Monotonic clocks start weeks apart and run up to 3% off; in a fifth of the runs they stop during a pause,
and only the promises that need no clock are checked. There is no wall clock to skew: the code cannot read one.

An oracle watches every durable write and every deletion, and checks every answer. When the faults end, each node must serve within
25 s, and the bucket must end up holding nothing but listed files.

A run costs 25 ms of CPU, and the tests run 1,000. Seeds 0 to 99,999 passed. Of those runs, 28% had two nodes that thought they led, 8% a
fenced write, 17% a commit below the floor and 83% a lost compaction race.

Seven of them passed without a single commit, which showed that the final check of service was content with an "already stored" or an
empty flush. It now demands a commit, and seeds 0 to 29,999 passed again with that. Seeds 0 to 99,999 passed on a981c27.

## Can it fail?

Each bug was put in alone and run on seeds 0 to 999.

| bug | runs that failed |
|---|---|
| ack before the write | 1,000 |
| publish a version before it is durable | 999 |
| collect orphans whatever their age | 992 |
| no duplicate check | 990 |
| no locks on ids between look-up and write | 927 |
| keep an id by the time that it states, not by its rows | 884 |
| swap without checking the inputs | 844 |
| keep no outcomes | 689 |
| expire a file that is only partly expired | 629 |
| answer a query without catching up | 507 |
| no stale limit | 474 |
| delete a replaced file at once | 458 |
| take the lease after half the wait | 0, then 110 |
| leave the longest query out of the read floor | 86 |
| never reload a follower that is too far behind | 85 |
| a lease that never lapses | 84 |
| no commit floor | 71 |
| no fencing | 47 |
| take over from a replica that is too far behind | 18 |
| report a forgotten outcome as a refusal | 11 |
| no floor on a swap's outputs | 2 |
| keep no refusals | 1 |
| raise the floors one tick early | 1 |
| write under a lapsed lease | 0, then 1, and 0 after a later change shifted the runs |
| no check of the lease after a reply is made | **0** |

The counts are from the first version of the simulation, which missed the early takeover and the write under a lapsed lease. It now checks
directly that only the lease's holder answers, and aims faults at takeovers; "then" is after that. The second check of the lease, after a reply is made, can be removed unseen: the check before
each request and each write covers every case that the simulation can make. Several bugs show in only a run or two, so run more seeds after
changing the protocol:

    STRATUM_SIMULATION_SEEDS=0..100000 cargo test --release -p stratum-catalog invariants

## What it found

One bug in the catalog as first written: after a ten-minute outage a leader with a fast clock expired rows early (see `catalog.md`).
Another came from writing the oracle, before any run showed it: a node could report a snapshot as expired a little early, because it
knows the leader's uptime only to within a round trip. In that margin it now waits until the snapshot has expired by
either reckoning.

## The code that lost

The first version, which did not aim at takeovers: d49f28f, "Simulate the catalog under faults drawn from a seed". The bugs that
were put in on purpose were never committed.
