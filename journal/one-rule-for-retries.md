# One rule for retries: ids give the evidence, and rows give the count

## The problem, and how we knew

Three rounds of fixing retries one bug at a time did not converge. At 0.3, ten rows of the known issues were losses, doubles or undone purges in `dedup`, and fixes had caused nine of them.

An id answered three questions: is this a retry, how many copies are stored, and are they still there? An id that spans several rows cannot answer the last two. [The ledger](ledger.md), counts, marks for stamped logs, scattered pairs and revised receipts all patched that. `Flusher::round` changed each request in six ways before anything was decided, and a search that had not been made looked the same as one that had found nothing.

## The options

Logs lost / doubled in 100 histories each. "0.3" is a real node. The others are a throwaway model in Python, without uids, races or recoveries.

| senders | 0.3 | one id for each log | runs of those | blocks only | this rule |
|---|--:|--:|--:|--:|--:|
| Cut anew, nanoseconds | 0 / 20 | 0 / 3 | 0 / 6 | 0 / 11,325 | 0 / 20 |
| Cut anew, milliseconds | 0 / 2,042 | 0 / 1,566 | 0 / 1,638 | 0 / 22,396 | 0 / 2,042 |
| The same, looping two lines | 0 / 5,443 | 1 / 4,042 | 1 / 4,484 | 0 / 50,497 | 0 / 4,642 |
| Cut anew, five logs to a nanosecond | 2 / 102 | 15 / 26 | 8 / 50 | 0 / 3,013 | 2 / 102 |
| Ten replicas, one line 200 times a second | 0 / 0 | 96,269 / 0 | 4,092 / 0 | 0 / 0 | 0 / 0 |
| Heartbeats among other lines | 0 / 0 | 6,000 / 0 | 159 / 0 | 0 / 0 | 0 / 0 |

One id for each log is the cheapest, and loses the logs of replicas that have one resource and a millisecond clock. Ids of blocks alone double whatever a Collector cuts anew. So pairs stay, but only as evidence. [The manual](../docs/deduplication.md#the-rule) has the rule.

## How it is built

- **`decide` is a pure function that asks for what it lacks.** It takes a request, its findings and a view of the batch. If it needs a row that nobody has looked for, it returns a search in place of an outcome, and the ingester reads and calls it again. The first plan had a second function that predicted the searches. That is how 0.3 worked, and the two had drifted apart.
- **Flushes and adoptions call the same function.** An adoption had gone by ids alone, which is a loss once a pair may name a rejected log. `FileIds::identities` gives an upload's requests back.
- **The acknowledgement of a retry takes a `Verified`,** which only the check of its files makes.
- **A try with any rejected or stamped log gives each unnamed record the id of its place,** and no shared receipt is revised. Ranges of times in receipts would have spared those ids for a request with one old log. But such a receipt expires before the rows that a later try adds, and the third try would then not know to ask for their places.
- **Pairs expire at level 3.** A row's link has 16 bits of each neighbour, and a pair is short-lived if its commit stored both rows.

## Where the design was changed

| the design said | what was built | why |
|---|---|---|
| Delete the halves of far pairs | They stay | 0.3 stored them, so without them its cut retries beside rejected logs would be doubled. A pair with a log from the year 2262 would also never expire |
| Delete the numbering of repeated pairs | The ids stay, and any occurrence makes the pair known | Nodes of 0.3 and the recovery go by them, and two racing tries that add a copy then claim the same id |
| A run's identity is that of its logs' pairs | Records with a name or without a time carry a run on | In `x s U`, the coarse log `x` was doubled, which 0.3 knew through the stamped `s` |
| A pair with a purged log is always known | Only if the other log is purged or rejected too | A live neighbour has a link. Otherwise a new log would lend its time to the run |
| A place is evidence, and rows count | A place stands for its row | Equal logs of a block are accepted together, so their places are stored together. No row need be decoded |
| A tombstone is found by its fingerprint | Also by its content hash | The fingerprint of a row from a block without an identity covers a random number, so no resend could match it |

## What the model found

`decide::tests::model` plays each history to four stores, with uids, lines, keys, races, batches, replicas, rules, purges and an upgrade.

- **A loss under a key** (seed 23,930). A line was in two blocks, and ids were lost. Its first occurrence lay under a stored block and was not sought, so it spent no row, and the second was cancelled by the first's row. Records that several blocks share are now always sought.
- **A double after a recovery** (seed 4,674). A file listed a block's id with its own try's holes, and at equal times that outranked the receipt which covered the block. 0.3 has the same order.
- **A recovered store knew more than the original** (seed 1,541). The first version left out the new ids of a retry that stored nothing, but its file still listed them. Now either the whole batch has nothing to commit, or all its ids are written.

- **A repeated log without a time was doubled** in 3 of the first 100,000 histories. In the piece `s x s` of `s x s x`, both ties lead to one stored time. No row can count such logs, so a tie now tells how many copies were stored together. That brings back a small part of the counts that the design deleted.
- **That fix doubled an unchanged retry,** in 2 of the next 100,000. Two places then held one time, and the second seemed spent. A stored place now stands by itself.
- **A second double after a recovery.** A stamped record with a name gave the try with holes the later receipt, so the first fix did not help. Such a file now keeps the receipts that it found.
- **A link matched a new neighbour by chance,** and under a key the log was lost in silence. A link now counts only if the pair's id may be gone, which takes a row for the neighbour too. The chance is not zero: it needs two new neighbours that each equal a stored row.

With those fixes it holds on 100,000 seeds. Each of 24 clauses was switched off in turn, by a patch that is not kept. The model failed for each within 3,000 seeds. Six had survived its first version, until lines could change service and replicas shared pairs with the sender.

| without | what broke |
|---|---|
| The count; noticing a drop (two clauses); rejecting in doubt; one time for one log; counting what blocks share; places for a try with rejections | 1: an acknowledged record is missing |
| Evidence; a tie's identity; the end of a run | 1: a replica's log is left out |
| A tombstone at the stored time; not storing in doubt; rows for expired names | 2: an unchanged retry doubles |
| Ties; ties that count through a run; rejecting a tied log; runs through records without a time | 3: a piece is stored again |
| Tombstones | 4: a purged log returns |
| Links; pairs with purged logs; pairs with rejected logs; lasting pairs where a row was left out | 5: the window changes an outcome |
| Marks; places when a receipt does not cover | A commit claims nothing, so two racing tries would both succeed |

## What it costs

One node in a folder took 200 blocks of 512 short logs without uids, and 5,000 others, and then its ids expired. One run each:

| bytes for a row | 0.3 | now |
|---|--:|--:|
| data files | 9.3 | 13.2 |
| ids, in both copies | 35.3 | 0.8 |
| in all | 44.5 | 14.1 |

Acks and CPU were not measured, since the machine was overloaded. A newly cut retry and colliding replicas now decode row groups. A backlog of logs without uids that is older than the window now costs a call to the leader for each batch.

The plan was 2,000 fewer lines in `dedup` and `ingest`. It is about 370, without tests. The estimate left out the links, the adoption and the rules for rows without links, and counted on deleting the halves, the twins and the recovery's ledger.

## What is left

The recovery still compares uploads by `HeldRows` and its ledger, since it reads only the files' ids and not their rows. One line keeps it safe beside the new rule: a row that an upload's commit left out has spent its stored copy.

## The cases that two histories share

In each row, two histories give the same request and the same store, so no rule can be right in both.

| what arrives | one history | the other | Stratum | to avoid it |
|---|---|---|---|---|
| A repeat without an identity, such as one line with a time in milliseconds | Its first reply was lost | The line was logged twice | Stores it. `stratum_ingest_doubtful_records_total` counts such records | Send a key or uids |
| A run with an identity that equals a stored run | It is a piece of a retry | A second writer with the same resource logged the same lines at the same ticks, or one block repeats itself | Leaves it out. `stratum_ingest_duplicates_by_time_total` counts these | Give each writer a `service.instance.id` |
| A log that equals a purged one | It is a piece of a retry | A second thread logged it too | Rejects it | Give it a uid |
| A piece without an identity, under a key that has equal rows | It is a cut or reordered retry | The key is reused, and the lines were logged twice | Stores it, but for its purged logs | Retry unchanged, or give logs uids |
| A reordered block under a key, whose ids are lost. Some of its logs have no row, and other rows of that key lie between those of the rest | It is a retry, and its first try rejected those logs | The first try rejected others, and this block is new | Stores it | Give logs uids |
| A log under a key that equals a purged row from below level 3, whose block had no identity. That row kept only a hash of its whole request | The request had this key, and this is a piece of it | It had another key, and this log is new | Stores it | Purge again. It ends when those rows expire |
| Two logs that each equal a row from below feature level 3, whose ids are lost | `a c b` was stored, and `a c` is a piece of it | `a b c` was stored, and `a c` is new | Leaves them out, and counts them | |
| The same without certain times, for rows from level 1 whose ids have expired | The same | The same | Stores them | Both end when those rows expire |
| A block under a key, between whose rows from level 1 lie others of that key | The key had the blocks `a c` and `b d` | It had `a b c d`, and `a c` is new | Stores it | The same |
