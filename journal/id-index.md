# Finding an id anywhere in history

**The problem.** At the baseline, with 20M records, a trace took 131 GETs, a trace's logs 1,180, and a payment id 612 GETs and
400 MB. All three grow with the store: they read a bloom filter of every row group, or every body. Under 200 engineers the search
for an id had a p99 of 27 s, and its read-ahead took the memory that other queries needed.

## Options

From the prototype (commit 8ffcbfd), for 14 days at Kestrel's size. Sizes were measured, and GETs computed.

| | size | GETs |
|---|---|---|
| a bloom filter of trace ids in each file | 0.33 bytes a span | 36,000, and 105,000 for the logs |
| spans sorted by trace id | 2.4 bytes a span more data, and a service's last hour reads 6.8 GB | 336 to 4,032 |
| bloom filters of tokens; Tantivy; an FST, each for one file | 3%; 43-114%; 39% of the data | 14M; 105,000; 105,000 |
| **one index of hashes, merged across files** | 0.63 bytes a span; 8% for id-like tokens | 50 |

## What was built

A key maps to services and seconds, never to files, so merging data does not touch the index. A row is indexed once, in its first
merge. Index objects then merge up to a day, and are cut by key range when they grow past 24M postings.

**What is a key.** A miss must prove absence, so a key may depend only on the tokens that it is made of. There are five rules:

| | example | why |
|---|---|---|
| a token of 6 or more bytes with a digit | `8f3a77c1` | The prototype had 8. Six takes in order numbers and short user ids. |
| any token of 14 or more | `AbCdEfGhIjKlMn` | One base-62 id in twelve of that length has no digit (computed). |
| a word, `_` or `-`, and 3 to 5 bytes with a digit | `user_4821` | Neither half says anything alone. |
| four dotted numbers | `10.2.0.17` | |
| the one or two tokens before an `@`, and the one after | `ada.king@example` | Its words may all be common. Without this, one such search on `dense` read 350 MB of bodies. |

Attribute names and resource values are keys too, with one rough time range for each service. That finds a rare key among half a
million, or a pod whose service is not known. A needle with no key, such as `order 482`, is scanned for.

**A key that is everywhere must stay cheap.** It keeps at most 24 time ranges in each service, and the closest are joined. In a
dense day rare keys are spared that ([index-at-scale.md](index-at-scale.md)).

**Trace searches look up twenty traces in every object**, which is 280 GETs for 14 days (computed). So an index of spans with up to
1.6M traces carries a bloom filter, which nodes keep with its footer. At Kestrel's density only the newest objects are that small.

**Damage.** A merged index no longer knows which files it came from. If one cannot be read, the files that it overlaps are scanned, and
one swap drops that day's indexes and rollups and marks its files as not covered. The compactors then cover them as they would
new files. That rewrites a day of data to replace one object, which is the price of needing no other mechanism.

## Measured

Ten users, two fresh nodes on 8 cores, no cache, 1,000 records a second coming in. Mean GETs and MB, one run each.

| | 20M over 14 days | 200M over 14 days | 220M in about an hour |
|---|---|---|---|
| an old trace | 14.4, 1.3 MB | 14.6, 1.8 MB | 15.2, 3.1 MB |
| an unknown trace | 7.4, 0.06 MB | 6.3, 0.03 MB | 3.9, 0.02 MB |
| a trace's logs | 24.8, 1.1 MB | 28.9, 1.5 MB | 14.0, 1.7 MB |
| an id in a body or attribute | 24.9, 0.8 MB | 32.2, 2.1 MB | 16.6, 2.6 MB |
| a search for 20 whole traces | 12.8, 3.0 MB | 38.3, 11.9 MB | 99.4, 31.1 MB |
| stored bytes a record, with rollups | 43.8 | 38.7 | 35.5 |
| the larger node's peak memory, all roles | 305 MB | 423 MB | 584 MB |

## Wrong guesses

- The index was expected to cost 3.5 bytes a record, and at 20M it costs 7. Every day repeats the names of 40,000 hosts and pods,
  and a thin day has few keys to share the bits of each hash with.
- Parquet's bloom filters were assumed to lie together at the end of a file. They follow each row group, which is why the baseline
  made a GET for every one. Ours are written together.

## The code that lost

- A bloom filter of trace ids in each row group, and no index: commit 1f0fa11.
- Filters of tokens, Tantivy and the FST: `spikes/format/src/x.rs` in 8ffcbfd.
