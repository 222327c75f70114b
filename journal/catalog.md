# The catalog

All four promises rest on it. It has to take 1,000 commits a second with 10,000 request ids, hold 1.4M entries, survive its
leader, and need nothing but the bucket. Times below come from a shared machine under other load: read them as ±30%.
"Cloud latency" is GET p50 30 / p99 150 ms and PUT 60 / 250 ms.

## Where it lives

Three prototypes ran 500 committers at 1,000 commits/s with cloud latency. The code of the first two is in `spikes/catalog` of commit 8ffcbfd,
"Keep the three prototypes that the design was measured on".

| | **SlateDB 0.18, one leader** | a numbered log, one sequencer | PostgreSQL 15, synchronous standby |
|---|---|---|---|
| commit p50 / p99, with 20-30M ids and 1.4M files | 145 / 400 ms | 121 / 583 ms | 7 / 43 ms |
| most commits/s | 1,990 | 2,700 | 3,660; 130-214 with a version counter |
| kill -9 to the next ack | 4.8-5.6 s | 2.9-3.6 s | 22 s (Patroni) |
| a day's 864M ids (computed) | 35 GB of objects | 40 GB of memory | 73 GB a replica |
| needs | the bucket | the bucket | three databases, three etcd |

The ids decided it: a log must keep them in memory, or grow into an LSM tree of our own. Without a sequencer the log managed 33
commits/s. PostgreSQL reported success for a commit that was cancelled while it waited for its standby, and lost it at failover.
Random ids cost SlateDB 500-725 GET/s and ids led by their time 3-28, so the key starts with the time.

Traps that the prototype fell into, and `system/slate.rs` avoids:

- Plain reads see writes that are not durable yet: 30-61 false "duplicate" answers a run. We read at `DurabilityLevel::Remote`.
- Collecting the write-ahead log's fence objects let a paused leader lose 100 acks. **Put no lifecycle rule on `catalog/`.**
- A scan with default options read 3,200 entries in 15 s. Without regular memtable flushes a takeover replays thousands of objects.
- Its store calls retry for ever by default. On a folder it needs fsync, and no boundary files.

One more came from reading its source: it stamps rows with the wall clock, refuses to write while that is behind its last stamp,
and collects its own objects by age. We give it the bucket's clock, never earlier than its last write.

## Fresh reads: the lease, not a heartbeat write

A query must see every acked commit, so a deposed leader must not confirm its version. None of these but the last was built.

| option | cost (computed) |
|---|---|
| a write to the ledger for each query | 60 ms and more a query |
| answer only soon after a durable write; a new leader waits that long *after* fencing | that wait on every takeover, and idle writes |
| **answer, acks included, only under a valid lease** | nothing more: the rival has waited already |

So the lease carries freshness, and fencing alone carries durability. Its weak spot is a node that wins the lease, pauses, and opens
the ledger after its successor: fencing then favours the wrong one. Hence a leader checks its lease before each write too. Taking
that check out failed 1 simulated run in 2,000.

Each query makes its own call to the leader. Sharing calls would cost up to two round trips, and one takes only 0.2 ms (p99 0.5 ms).
A query waits 0.8 s for a silent leader, once; until it is heard again, 0.1 s.

The lease is renewed every 0.6 s (4.3M PUTs, $22 a month at S3's list price; computed), valid for 2.3 s and taken over after 2.5 s.
That was up to commit ba9c81d; [sick-nodes.md](sick-nodes.md) has the lease of today. Nodes read it only while they are out of touch. A folder uses a file lock, which needs no wait and no renewal; a *paused* leader
keeps it.

## One order in place of a change log

The plan had a table of entries, a change log for the feed, and a list of replaced files. Keying each entry by the version that last
changed it makes them one thing. A scan from 0 loads a node, a scan from *v* is both the feed and a standby's takeover, and undoing
the records after *v* gives snapshot *v*. Keeping a persistent map for every version instead would take about 270 MB for ten minutes
(computed: 15 versions/s, 30 kB of copied nodes each).

A version is one group commit, not one file: about 15 a second under load rather than 1,000.

## Forgetting ids

Ids have since left the ledger for objects of their own ([retries.md](retries.md)). This is how it was up to commit 52141bb.

| option | why not |
|---|---|
| SlateDB's TTL | fixed at write time, so a change of retention would not apply |
| a delete for each id | doubles the writes |
| a segment for each day of the key's time, dropped whole | a request with no time, an absurd one, or an old record beside an unstamped one has rows that outlive its key's day; each needs a special case, and telling "absurd" needs a clock, which an id must not depend on |
| **a compaction filter on the value** | chosen |

The value is the time of the newest row in the file that the request came with. A look-up treats an obsolete id as absent, so it does
not matter when the filter runs. The price: ids are rewritten as the tree grows and linger until their run is next merged.
Neither was measured at 30 days' size.

Outcomes are kept the same way, refusals too. At first I meant to keep only successes, but a delayed copy of a refused commit can
succeed after its sender has moved on. The simulation shows it in 1 run in 1,000.
A first attempt has no such copy, so one that repeats a stored id [is refused without a write](bugs/fixed/N-refused-commits-on-a-very-slow-bucket.md).

## Floors and the collector

Expiry and the collector have since learnt to doubt the clock and the catalog: see [accidents.md](accidents.md).

Ages are counted in *uptime*: the leaders' monotonic time, stored with each write and standing still between leaders. The bucket's clock
would have been simpler, but one jump of it would delete files under running queries. Only retention uses it. A leader that had lost
the bucket for ten minutes carried that clock on by its own, 3% fast, and expired rows early; the simulation found it, and now the
time for expiry stops a minute after the last reading.

There is one collector, and it only lists and compares. A queue of replaced files would delete sooner, but orphans need the listing
anyway. So a file goes up to about 40% later than the sum of the lifetimes, and listing 300,000 objects every four minutes costs $16 a
month (computed). A leader refuses to create a catalog where there are data files already, since it would take them all for orphans.

## Measured

Real processes against the S3 stand-in with cloud latency, driven by `examples/stress.rs` in the catalog's crate, whose entries are made up.

| | target | measured |
|---|---|---|
| commit p50 / p99 at 1,000/s, 1.4M entries, 150 s | p99 600 ms | 129 / 365 ms; the leader used 0.4 cores and 1.0 GB |
| the same with 20M ids stored, a tenth of the ids up to a day late | | 143 / 391 ms; 0.6 cores, 0.6 GB |
| the same on a folder with fsync | | 6 / 25 ms |
| no acks after kill -9 of the leader at 1,000/s | 6 s | 4.0, 4.1, 4.2 s; 4.2 s with 1.4M entries, 4.5 s with 20M ids |
| after SIGSTOP | | 5.0, 5.3 s |
| after SIGTERM | 3 s | 1.6, 2.0 s |
| queries through eight such takeovers | answered | 1,943 asked, none failed, 315 stale, the slowest 0.81 s |
| a new query node is ready, 1.4M entries | 15 s, 1.5 GB | 3.3 s, 742 MB |
| a new *leader* with no standby is ready, 1.4M entries | 10 s | **11.7 s**, of which 8.4 s opening and reading the ledger |
| finding 15 minutes (500 entries) among 1.4M | 10 ms | 0.09 ms, p99 0.15 ms |
| ready on a folder: new; after kill -9 at 1,000/s | 1 s | 0.07 s; 0.37 s |
| idle on a folder for 15 s | quiet | 0.02 s of CPU, nothing written; it writes once a minute |
| idle on S3, whatever the number of nodes | | 1.7 PUT/s and 1.7 GET/s |
| after a ten-minute outage of the store, begun at 100 commits/s | recovers by itself | a commit 1.8 s after it ended; 90 MB before, 86 MB after |

I guessed that a leader which flushes before it leaves spares its successor the replay. Opening took 1.3 and 1.7 s after a flush and 1.1-1.7 s
without, and the flush made the handover 2.3-2.9 s. It now leaves at once. (Commit 05e7e7f, "Add the catalog: a leased leader on
SlateDB, snapshots, the feed and the collector", has the flush.)

`catalog-at-scale.md` has 320M ids, expiry under load, and look-ups in the query engine. Not measured: 500 real ingesters, and the
leader's memory over hours.

## Known limits

- Removed entries stay in memory until the read floor passes. At 1,000 files a second with the default lifetimes that is a million more
  entries on each node that holds files (computed).
- The limit on uncompacted files, 200,000, is for the cluster, not for each tenant.
- A leader resigns only if *no* other node reaches it. Two nodes that cannot reach each other take turns.
- A monotonic clock that stops, as in a suspended virtual machine, can make a deposed leader confirm an old version for up to a
  renewal after it wakes. It cannot lose or double a row.

## The code that lost

- The numbered log, with and without a sequencer: `spikes/catalog/src/main.rs` in 8ffcbfd.
- The PostgreSQL prototype was never committed. Only its numbers were kept.
- A leader that flushes before it leaves: 05e7e7f.
- The other ways to read fresh and to forget ids, and the change log, were never built.
