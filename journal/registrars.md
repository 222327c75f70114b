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

MEASURED

## Wrong guesses

- **A hash table of claimed ids would cost 60 ns an id.** It took 57% of a registrar's time, in cache misses, and all of it under one mutex. Offered 4M records a second, one shard took 0.65M, where 9246220c took 1.03M.
  Claims are now sorted sets, which are compared outside the mutex. The commit "Compare claims as sorted sets" removes the table.
- **A registrar that does not answer in time is out of reach.** In an overload every ingester then went through the leader, whose memory rose from 0.1 to 1.7 GiB. A registrar that has answered any other call meanwhile now counts as busy.

## The next bottleneck

In an overload 64% of a registrar's time is `IdSet::matching`. A look-up walks every set that overlaps its times: each claim, each set of the memtable, and each segment of level 0. A backlog has more of
all three, so each look-up costs more just when there is least time. One filter over all of them, or keeping the first look-up's answer for the claim, would end that. Neither is built.

## How it was tested

TESTED
