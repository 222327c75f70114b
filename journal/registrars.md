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
| A commit of up to 128 ids, or whose file is absent or logged, logs them as before | A file without rows | A quiet store's takeover reads no file, and a shuffled retry needs no new kind of object |
| The leader claims for any node that sends it ids | Keep the old path beside the new, until the level is raised | One path serves old ingesters, a store of one shard, and a node that cannot reach a registrar. The sequencer's comparison of ids is deleted. Below the level, the only difference is that all ids are logged |
| A node creates one shard for each 512 MiB of its memory for ids, up to 8. A folder gets one | Always one, as at first; always eight | One shard falls behind within 90 s at 4M a second (below). Eight would give a small node tiny memtables, and eight times the PUTs |
| Shards stay on the leader up to 500,000 records a second | Always on other nodes, as at first | Writes then depend on the same one node as before, which the election already watches. And claims there can be taken in order, so two copies never wait for each other |
| The number of shards is fixed when a store is created | Split shards as load grows | Two children would share their parent's segments for a month. That is not built, so an upgraded store has one shard |
| Shards share `ids/`, and six bits of a name tell whose it is | A folder for each | Backups, checkpoints and recoveries go on seeing one manifest |

A lineage names all the ids of its requests, and a commit adds only the new ones. To replay the former is not quite harmless: a retry's receipt has a later stamp, and would
replace a wider one. So a file that left anything out also has its commit's own ids. The simulation checks at every commit that the two agree.

## What it costs

- The ids of a large commit have one durable copy, in their file, until they are archived: after 16 MiB, 256 files or 30 s. If in that time the file is lost and its registrar dies, stored rows answer its retries.
  Logs that were stamped on arrival can then be doubled, as when both copies of a segment are lost.
- A node with new registrars makes two GETs for each such file, and decodes all of its ids.
- While shards are spread, the loss of any registrar stops all writes until it is replaced: at once if it refuses connections, and otherwise after 2 s of silence.
- Below the feature level, the leader holds unarchived ids twice: in the log and in the index.

## Measurements

**4M records a second hold for 90 s, with the leader's work level. The target's ack p99 of 1 s is missed: it was 3.5 s.**

These are all the runs of `bench/registrars.py` after the changes of the next section, one each, and not alternated. The nodes, the load and the S3 stand-in shared eight cores of a machine whose load was about 100, and the catalog was built with little optimisation.
The load has only ids, in 40 files a second. "Before" is a fully optimised server without registrars, under the same sender, which has the congestion window.

| offered | server | acked a second | ack p50, p99 | CPU a record: leader; others | leader's GiB |
|---|---|--:|--:|--:|--:|
| 4M, 20 s | before | 1.28M | 27, 46 s | 1,121 ns | 4.5 |
| 4M, 20 s | one shard | 3.99M | 0.38, 0.71 s | 561 | 2.2 |
| 4M, 90 s | one shard | 3.28M | 0.50, 19 s | 1,211 | 6.1 |
| 4M, 30 s | 8 shards on the leader | 3.99M | 0.45, 3.4 s | 933 | 3.4 |
| 4M, 40 s | 8 shards on 2 nodes | 3.97M | 0.43, 1.8 s | 27; 1,050 | 0.11 |
| 4M, 90 s | the same | 3.98M | 0.45, 3.5 s | 28; 1,155 | 0.11 |
| 1.9M, 20 s | the same, and the leader is killed | 1.90M | 0.34, 2.8 s | 27; 899 | |
| 1.9M, 20 s | the same, and a registrar is paused | 1.88M | 0.34, 3.1 s | 58; 749 | 0.20 |

No ack of the last two took over 3.8 s. In the spread runs at 4M the leader waited for a core over twice as long as it ran, so their tail may be the machine's. That was not shown.
One shard looks best for 20 s, probably because its archiver only puts its merges off.

### What was changed for overloads

On real machines, a leader without registrars collapsed at 1.9M a second. It received 460 MB/s for 35 MB/s of ids, and `IdSet::matching` had 42% of its time.

| change | what is known of it |
|---|---|
| Each set of ids gets a Bloom filter by run, in memory | `matching` and its helpers have 21% of the profile at 4M a second. They had 64% in the first overloads, which is not the same load |
| The archiver merges slices of columns, not items in a heap | Not timed by itself. With the filter, one shard takes 561 ns a record while it keeps up, where it took 970 to 1,100 on a busier machine |
| A sender's large calls take turns in a congestion window | In its test, 50 batches send a registrar that refuses everything under 130 calls a minute. Not tried on real machines |
| A node's registrars share their reads of files | By calculation, an eighth of the reads at a takeover. Not timed by itself |

Two other cures for look-ups were rejected by reasoning. One filter over all claims and memtables needs a test-and-set in the order of the queue, and a proof that it covers each set, so it changes the rules.
To keep the hold's answer for the claim saves least in an overload, when most has come between the two.

### The first measurements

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

The tail of acks with eight shards, whose cause is unknown. Then bytes: each id is uploaded in two copies at each level, and copying and digests are a fifth of the profile.
An upgraded store has one shard, and shards cannot be split.

## The attack

A second engineer listed what must hold, and read each rule against it.

| must hold | what broke it | now |
|---|---|---|
| No two commits store one record | [A paused adoption](bugs/fixed/N-a-paused-adoption-doubles-a-retry.md), which the checker found. It is older than registrars | It heeds the horizon |
| "Stored" is said only of rows in the current history | A registrar that had lost its leader went on answering, and could outlive a restore | The asker has the leader confirm the assignment, if any id is found |
| Each id is found, or lies within the horizon | A recovery or a backup trusted a cluster manifest with another number of shards | They refuse it, unless the last commit and the checkpoints are lost too |
| Nothing under `ids/` changes behind a recovery | A paused registrar uploaded and deleted as soon as it woke | Its archiver stands still unless it was fed within 8 s. As with a leader, a freeze of all clocks defeats that |
| A file outlasts its unarchived ids | Nothing | |
| Every claim ends | That of a commit named before a restore lasted until the versions had caught up | No such claim is granted |
| An unreadable object stops writes only for a time | It is given up after 20 s, but a stuck registrar was replaced after 10, for ever if four nodes took turns | The leader recalls the shards for a minute |

That engineer also checked the change to the story of recoveries below, and found it right: real nodes read the number of shards as they start, and the node that sleeps through still keeps its own.

| run | outcome |
|---|---|
| The short story, seeds 2,000,000 to 2,099,999, on these rules | All held. 65,841 read a lineage, 49,409 had a sender claim for itself, and 1,395 had a claim withdrawn |
| `check --scenario accidents --rate 4000`, which resends requests of every age and cut. With a window of zero and three spread shards: seed 6702, 20 faults, 1.6M records | **Failed:** the paused adoption |
| The same after that fix: seed 6706, 7 faults with a recovery, 0.6M records | passed |
| Seed 6702 again, after the fix, while the machine's load was 140 | **Failed** `Recovers`: a query at its end ran out of time. Nothing was found lost or doubled, but in 16,695 observations where the first run had 26,053 |
| The usual window and eight shards on the leader: seed 6705, 6 faults with a recovery, 0.4M records | passed |
| The usual window and an upgrade from 9246220c: seed 6703, 15 faults with two recoveries, 1.0M records | passed |
| 168 end-to-end tests of retries, identities, durability, accidents and upgrades | 167 held. The test of ids in files no longer reached its case, since small files are now logged with their ids. Its batches were made ten times larger |

Seeds 6703 and 6705 ran before small files were logged in that way. All of these runs came before purges and nodes' keys.
**Not done:** breaking rules on purpose to see the simulation catch it, a backup under the checker, and the outside sweeps. Nothing tests the archiver that stands still.

The checker's two false alarms were mended first. A request of several batches may be told of as many more rejections as its expiring batches have records. And the two refusals of another release's cursor pass only within 30 s of the upgrades.

## How its author tested it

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
