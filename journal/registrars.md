# Ids leave the leader

## The problem

Every record's id passed through the leader. It was looked up twice, compared with its whole group on the sequencer's one task, and written to SlateDB and `commits/`
before the ack. At 1.9M records a second the leader uploaded 165 MB/s, and offered half as much again it took less. A slow version made the next one larger.

**The roofline.** An id with its share of a receipt is about 17 bytes, and one request to the bucket carries 90 MB/s. A version is one request, so it can never hold more than 5M ids a second, and
its time grows without bound on the way there. A version of entries alone has about 300 bytes a file. So ids had to leave the version. What remains for each id is two look-ups,
a sort, and two or more passes through segments. That is a few hundred nanoseconds, and divides by the id's hash.

## The design

`catalog/src/registrar/mod.rs` has the rules, and why they hold. A commit claims its ids at their shards' registrars, and then goes to the leader with their grants in place of the ids.
The leader logs which file was committed. That file's lineage had the ids already, for recoveries, so no byte is added.

| choice | the alternative | why |
|---|---|---|
| Claim at the commit. The question before encoding stays a hint | Claim before encoding, which saves a look-up and a round trip | A claim is then exactly one commit's ids, and lasts a tenth of a second. That closes three holes without code: a request that leaves its batch after claiming, two retries that widen one receipt, and slow flushes that withdraw each other. The ingester's rules did not change |
| An epoch is random, and lasts no longer than its leader or its process | Store the assignment, and keep it across leaders | Nothing about owners is stored, so recoveries, backups and upgrades need not know of them. The cost is that a new leader has every registrar replay the log, with a cold cache |
| A commit of up to 128 ids, or with no file, logs them as before | A file without rows | A quiet store's takeover reads no file, and a shuffled retry needs no new kind of object |
| The leader claims for any node that sends it ids | Keep the old path beside the new, until the level is raised | One path serves old ingesters, a store of one shard, and a node that cannot reach a registrar. The sequencer's comparison of ids is deleted. Below the level, the only difference is that all ids are logged |
| One shard, on the leader, by default | A registrar on another node | Writes then depend on the same one node as before, which the election already watches |
| The number of shards is fixed when a store is created | Split shards as load grows | Two children would share their parent's segments for a month. That is not built, so an upgraded store has one shard |
| Shards share `ids/`, and six bits of a name tell whose it is | A folder for each | Backups, checkpoints and recoveries go on seeing one manifest |

A lineage names all the ids of its requests, and a commit adds only the new ones. To replay the former is not quite harmless: a retry's receipt has a later stamp, and would
replace a wider one. So a file that left anything out also has its commit's own ids. The simulation checks at every commit that the two agree.

## What it costs

- The ids of a large commit have one durable copy, in their file, until they are archived: after 16 MiB, 256 files or 30 s. If in that time the file is lost and its registrar dies, stored rows answer its retries.
  Logs that were stamped on arrival can then be doubled, as when both copies of a segment are lost.
- A new registrar makes two GETs for each such file, and every shard decodes all of its ids.
- With several shards, the loss of any registrar stops all writes until it is replaced: at once if it refuses connections, and otherwise after 2 s of silence.
- Below the feature level, the leader holds unarchived ids twice: in the log and in the index.

## Measurements

**The target, 4M records a second for 90 s with an ack p99 under 1 s, has not been shown.** Nor has 1.9M for longer than 15 s.

These are all the runs of `bench/registrars.py` that ended, with claims as sorted sets. Each had eight cores for the nodes, the load and the S3 stand-in, and the catalog was built with little optimisation.
The machine's load was 100 to 270 on 32 cores, so **the nodes waited for a core 1.5 to 13 times as long as they ran.** Only the CPU times and the comparisons of neighbouring runs mean much.
The load has only ids, in 40 files a second, so an ack here lacks an ingester's batching and encoding. Runs took 15 s unless they say otherwise.

| offered | server | acked a second | ack p50, p99 | CPU a record: leader; other nodes | leader's GiB |
|---|---|--:|--:|--:|--:|
| 1.9M | 9246220c, twice | 0.77M; 0.82M | 15, 24 s; 13, 21 s | 1,130 to 1,270 ns | 2.2 |
| 1.9M | one shard, in turn with those | 1.87M; 1.87M | 0.56, 1.02 s; 0.50, 1.03 s | 970 to 1,100 | 1.2 |
| 1.9M | one shard, at a load of 199 | **0.65M** | 10, 32 s | | 1.2 |
| 1.9M, 60 s | one shard | **0.92M** | 17, 57 s | 1,130 | 3.1 |
| 1M | 9246220c | 0.43M | 10, 22 s | 1,360 | 1.2 |
| 1M | 2 shards on 2 nodes | 0.99M | 1.1, 2.3 s | 85; 1,400 | 0.11 |
| 2M | the same, most starved | **0.74M** | 13, 29 s | 257; 1,370 | 0.38 |
| 4M | 4 shards on 2 nodes | **2.94M** | 6.3, 9.1 s | 21; 1,070 | 0.11 |
| 0.5M of OTLP, 2 ingesters, 10 s | 2 shards on 2 nodes | 0.48M | 0.73, 1.4 s | 98; 1,030 | 0.10 |

With shards elsewhere, the leader's work is level: 0.05 to 0.08 cores and 0.1 GiB from 0.5M to 2.9M a second, but for the most starved run. The work on ids has moved, and has hardly shrunk.
At 1M a second, acks paused for 4.8 s when the leader was killed, and for 1.2 s when a registrar was.

The archiver now uploads and reads segments side by side. By calculation that takes it from 0.8 to 0.3 s for a million ids. It was not measured by itself.

## Wrong guesses

- **A hash table of claimed ids would cost 60 ns an id.** It took 57% of a registrar's time, in cache misses, and all of it under one mutex. Offered 4M records a second, one shard took 0.65M, where 9246220c took 1.03M.
  Claims are now sorted sets, which are compared outside the mutex. The commit "Compare claims as sorted sets" removes the table.
- **A registrar that does not answer in time is out of reach.** In an overload every ingester then went through the leader, whose memory rose from 0.1 to 1.7 GiB. A registrar that has answered any other call meanwhile now counts as busy.

## The next bottleneck

In an overload 64% of a registrar's time is `IdSet::matching`. A look-up walks every set that overlaps its times: each claim, each set of the memtable, and each segment of level 0. A backlog has more of
all three, so each look-up costs more just when there is least time. One filter over all of them, or keeping the first look-up's answer for the claim, would end that. Neither is built.

## How it was tested

| | |
|---|---|
| `simulation::registrars`: eleven scenarios, and a short story on seeds 1,000,000 to 1,099,999 | All held. A seed takes about 22 ms. 42,148 read a lineage, and 3,497 had a claim withdrawn. That was before the two fixes below |
| The other stories, now with one to three shards | Held on 24 to 60 seeds each, which is fewer than `make test` runs. For recoveries, see below |
| End-to-end tests of retries, identities, durability, accidents and upgrades | All 160 held |
| The checker, four runs on that machine | No record of 19M was lost or doubled, but **no run passed**. With three shards, `mixed` broke `DamageNamed` by a query's timeout; `accidents` broke `Rejections`, where the judge held an expired batch's count against a fresh one in the same request; and `retries` was too short and slow to count. An upgrade from 9246220c broke `QueryStatus`, with 400s for tails' cursors |

Two bugs were found:

- By reading: a backup that applied the copy of a last commit lacked the ids that only its file had.
- The story of recoveries failed on 4 seeds of 340. A recovery that finds no settings makes one shard of all, and the simulated nodes restarted with three. They deleted segments as orphans, and doubled records.
  Real nodes read the number as they start, and now so do those. Seed 520 of 600 still failed, by a node that had slept through the recovery, as a real one could. So a recovery writes the number into the head, and a node that knows another does not lead. All 600 then held, as did 5,000 more of the short story.

Nobody but its author has attacked it yet.
