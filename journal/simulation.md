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

RESULT

## Can it fail?

Each bug was put in alone and run on seeds 0 to 999.

MUTANTS

The first version of the simulation missed the early takeover and the write under a lapsed lease. It now checks directly that only the lease's
holder answers, and aims faults at takeovers. The second check of the lease, after a reply is made, can be removed unseen: the check before
each request and each write covers every case that the simulation can make. Several bugs show in only a run or two, so run more seeds after
changing the protocol:

    STRATUM_SIMULATION_SEEDS=0..100000 cargo test --release -p stratum-catalog invariants

## What it found

One bug in the catalog as first written: after a ten-minute outage a leader with a fast clock expired rows early (see `catalog.md`).
Another came from writing the oracle, before any run showed it: a node could report a snapshot as expired a little early, because it
knows the leader's uptime only to within a round trip. It now gives a retryable error in that margin.
