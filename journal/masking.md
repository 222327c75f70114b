# Masking on the node

## The problem

Tried as a payments company would use it, every input stored a card number. Only the supplied Collector masked, with [seven passes of regular expressions](card-masking.md), and it could reach neither keys nor links.

Finding a card is the small part. Ids are hashes of what was sent, under a key that anyone can work out, and they are stored in six places: the index of ids, a file's lineage, `_name`, `_link`, a row's delivery, and tombstones. Given the rest of a record, its issuer and its last four digits, a card has 100,000 values (computed). Even the 32 bits in a *neighbour's* `_link` give it away. And `stratum ingest` and `_bulk` store a hash of the text as `log.record.uid`, in plain sight. That of a file's line covers all the lines before it.

## What the ids are made from

| option | |
|---|---|
| The masked record | Two payments of one instant, by cards that end alike, become one. A change of the setting changes every id |
| The masked record, with a keyed tag for each masked value | Nothing is lost, but the ids still depend on the setting. To know a retry, a node would have to run every former setting |
| What was sent, keyed only if something of it is masked | The same: whether it is masked depends on the setting |
| What was sent, keyed from the store's creation | No change is ever needed, but stores of 0.3 have the other ids, and every tenant would pay |
| **What was sent, keyed from a tenant's first masking on, for good** | Chosen. There is one change in a tenant's life, and later settings change no id |

The key is applied last: a *sealed* id is a keyed hash of the old one. So a node has both for the price of one SipHash, asks the registrars about both, and reads the answer as if all were sealed. `decide` has no new clause.
Places and marks are derived from other ids, and are derived in each form. An adoption has only the sealed ids, and so needs no key.

**Rows.** Rule 2 compares a log with stored rows, which no longer say what was sent. So a masked row keeps a seal of 28 bytes, and the request keeps the unmasked rows in memory. A record is sought in three forms: as a try from before would have stored it, as it is stored now, and masked. `EqualRows` maps them to one before it counts, since copies in different forms must add up.

**Races.** A sealed try and an unsealed one do not conflict at the registrars. They need not: no unsealed commit is applied after the change, and a registrar answers only once it has applied the version that the asker knows.

**The secret** is in the cluster manifest. At first it was only derived from the nodes' secret there. But the manual tells admins how to change that one, which then doubled retries and undid purges. It is still derived, so that nodes which raise the format at once agree, and is then written down. One in the catalog's head would have been simpler to draw, but the head is copied to `data/commits/`, beside the files that people hand to other engines. One outside the bucket would be safer, and would be the first state that a backup does not have. It was not built.
If both copies of the manifest are lost, so is the secret. A recovery at first drew a new one in silence, and a test then got 20 of 40 purged logs back with a retry. Nothing can bring the secret back but a backup, so the recovery now stops and asks for one, and with `--keep-all` exits with 3.

## What the tests found

The model test plays each history twice, and changes the masking between the steps of one. Both must give the same rows and replies, and no stored hash may be one that the plain store has.

- **A wrong guess: that lost ids could be left as they were.** Once ids are lost, rows under a key count as one block by a hash of their key and resource. Rows from before the first masking had another, so the block seemed to have no other rows, and a replica's new logs were taken for a retry. We had seen the mismatch, and judged that it could only double. It lost logs, at seed 56 of 3,000. The seal now has the resource's hash too, and `BlockTimes` knows all three forms.
- One difference stays, and is chance. Once ids are lost, a piece that equals rows of several blocks is compared with the block of the highest hash. That decides only whether the reply counts it, so the test compares that store's rows alone.
- **A recovery kept an upload that the leader had refused.** A paused node woke, uploaded a file by the old setting, and was refused. The leader was killed before its sweep. A recovery keeps uncommitted uploads and trusts their ids, but the retry's were sealed: 25 rows for 24. Now the ingester deletes such a file at once. And a file must be *named* after the last change to be committed, so a recovery and an adoption can tell by the name.

## What cannot be decided

- **A recovery without `commits/`** meets an unmasked upload from just before a change. It was acknowledged before the change, or refused after it. It is kept, since the other reading could lose records.
- **Sixteen digits** are a span id or a card. A span keeps them. A log loses them, and in a text they are masked ([KN129](bugs/fixed/N-masking-misses-some-notations.md)).
- A block that is known in any order stores each record's rank, and records of one time are ranked by their unsealed hashes. That tells up to log₂ n bits of a hash, among n records of one nanosecond. To change it would change old ids.

## Values that a parser has taken out

`token=\S+` matches a line, and not the field `token` that `logparse` has made of it. To mask before parsing would have needed a second place for each input, and a JSON line's escapes. Instead, where a key or a pattern has masked a text, an attribute is masked if it is made of that text's words, and one of those is gone.

## Ruinous patterns

The library's search is linear, but finding *all* matches is not: `a(.*b)?` reads to the end after each `a`. A budget at run time could only mask the rest of the text, or refuse the write for ever. So the pattern's lazy DFA is walked when it is set. It is refused if its states do not fit half the cache, or if a search can go 256 bytes past a match while a second search finds another.
Refusing any pattern that can read far past a match would have been simpler, and would refuse `\S+@\S+\.com`. The same bound on the states of all patterns together refused eight everyday ones, and was removed: real text visits few of them.

## False alarms

Measured with `cargo run -p stratum-mask --example scan`, on whole lines.

| data | lines | masked | what they were |
|---|--:|--:|---|
| The test logs of Filebeat, lnav, Plaso, CrowdSec and Elastic's examples | 182,468 | 13 | One is a demo shop's card. Seven repeat one advertiser's random number |
| TrainTicket's logs and spans, as CSV | 501,573 | 21 | Those that we read were span ids without a letter, which are not masked in their own column |
| Online Boutique's spans, as CSV | 756,803 | 40 | The same |

## Cost

Processor time for a log with five attributes and a real line of 114 bytes in which nothing is found, at opt-level 3. The machine was loaded to three times its cores, so these are high. Each is the median of five, in two runs (measured). The attributes were the same in each log, which flatters the last column by one value.

| setting | one search for each text | short texts that did not match are remembered |
|---|--:|--:|
| cards | 301, 230 ns | 204, 216 ns (the same code) |
| and three keys | 836, 1,019 ns | 323, 366 ns |
| and two patterns | 810, 1,154 ns | 542, 605 ns |

The whole write also seals each id and link, and asks the registrars about twice as many ids. These are the microseconds of processor for a record, on one node with the roles `ingest` and `catalog` and a folder in memory, at opt-level 3 (commit 30772837). Each is the median and range of seven alternating runs of `stratum-lab load --records 0 --rate 60000` for 10 s, beside compilers on the same cores (measured):

| off | cards | cards, three keys and two patterns |
|--:|--:|--:|
| 9.3 (8.2 to 9.8) | 10.6 (9.4 to 11.3) | 10.8 (10.3 to 12.8) |

That is about 1.5 µs more, or 15%. Four unpaced runs of two million records, with retries, gave medians of 9.7, 10.5 and 11.2. **So the aim of under 1 µs is met by the search alone, and missed by the whole write.** The second question could be spared for ids whose times are well after the first masking, once recoveries seal the ids that they work out from rows.
A record in which something is masked is built twice and hashed twice more, which we guess at 4 µs.
A tenant that has never masked anything pays one test for each record.

## Muting

A mute is another of a tenant's write rules, and reaches nodes the same way. It is not enforced at the commit, since a log that slips through does no harm. A muted log is a rejected record like one that is too old, so the rule for retries needed nothing new.
Which mutes an answer shows was first worked out from a search's text. It is now told from the `ScanRequest`s that a request starts, so SQL and LogQL need nothing of their own. Flight's messages have a field for metadata, but JDBC's and ADBC's users would not see it.

A mute is judged before any id is asked about. So the retry of a stored log without a time is counted as rejected while the mute lasts. To acknowledge it would take an id and a look-up for each log of the very flood that is being shed.

## The heaviest senders, and a tenant's limit

Under a tenant's limit, one service's flood had a quiet one refused on 56 of 72 tries, and nothing named the culprit. The limit was tested before a request was read, so it knew no service.

Each ingester now counts bytes by service over a minute, and its heartbeats carry each tenant's ten heaviest. A tenant at its limit has its requests decoded, and those that mostly hold its heaviest service are refused free of charge. The others run up a second debt at the same rate, as well as the first. So they alone can be refused only by their own traffic, and the total still keeps to the limit.

| option | |
|---|---|
| One debt, with a higher ceiling for the others | One large request is admitted on credit, and takes the debt past any ceiling |
| Charge the refused requests, or a part of each | A flood that retries at once then uses up the others' allowance |
| The rates that shedding keeps | They cover two seconds. Between two large requests of the flood, a quiet service would be the heaviest |
| Count what is offered, not what is admitted | Of two floods, the refused one would stay the heaviest by its retries, and starve for good |
| Judge by the first record, as shedding does | It is cheaper, but a gateway's batch may begin with any service |

These were reasoned, not run. The price is decoding what is then refused, so that comes out of shedding's budget for wasted work. A muted log counts for its service, since its bytes count against the limit.
