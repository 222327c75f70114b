# The newest minutes

**The problem.** Every query in an incident reads the files that were flushed in the last few seconds. No index covers them, and
they are replaced so quickly that a node has never seen them before. A look-up pays for each with a GET for its footer, and then
with its bodies or trace ids.

## Options

All three have the first merge start two seconds after a flush, and index the rows in that merge.

- **Scan** the files that are not covered yet.
- **Filters**: the ingester writes a bloom filter of each row group's traces and ids. It costs 4% of all write CPU.
- **Filters and prefetch**: query nodes also open new objects as the change feed brings them.

Two nodes on 8 cores, 150,000 records a second coming in, 80 MiB of cache each, ten people asking about 22 queries a second between
them. Three runs of each, in turn; every answer was right. "Scan" was the same build with `Footer::filters` answering no, so it still
paid for writing the filters.

| | scan | filters | filters and prefetch |
|---|---|---|---|
| a trace just written, p50 in ms | 155, 161, 156 | 167, 168, 171 | 133, 146, 151 |
| the same, p99 | 286, 298, 269 | 320, 337, 314 | 245, 271, 296 |
| an id anywhere, p50 | 221, 244, 248 | 189, 188, 183 | 159, 167, 166 |
| the same, p99 | 389, 402, 385 | 321, 319, 299 | 303, 288, 281 |
| the same, MB read | 6.1, 6.4, 6.7 | 1.3, 1.2, 1.2 | 1.2, 1.2, 1.2 |
| cores used | 2.35, 2.45, 2.47 | 2.03, 2.24, 1.85 | 1.98, 1.97, 2.21 |
| GETs served in all | 13,700, 13,600, 13,600 | 12,600, 12,600, 12,800 | 13,700, 13,700, 13,500 |

**Filters and prefetch are kept.** Filters alone save bytes and CPU, but add a round trip, which makes a new trace slower than scanning
for it. Prefetch takes that round trip back for 8% more GETs. It runs only for tenants that asked something in the last two minutes.

**Not built: ingesters merging their own flushes from memory.** It saves the first merge its GETs, but a query would see as many files.

## The rows that have no summary yet

Summaries come 20 to 40 s after their rows. On `busiest` that is five million rows, which every count scanned.

| | |
|---|---|
| Scan them by their templates | Built, and ten times cheaper than bodies. It still left about 0.1 s of CPU a query there |
| Search an older snapshot | Every snapshot has such rows, unless builds are cut at versions, which they are not |
| **End a rounded search before them** | **Chosen** (`query/src/newest.rs`). The snapshot stays the newest, so late rows are counted. It applies only above 400,000 rows, and not to ids |

The end is worked out from the node's own copy of the catalog, so it costs a search no call to the leader.

## Wrong guess

Prefetch was expected to gain nothing under a crowd, since some query opens each new file within milliseconds anyway. But that query
waits for it, and with new objects every second most queries are the first to need one of them.

## The code that lost

- Filters without prefetch: 1b36b2f, "Index ids, roll up counts, and remember partial aggregates".
- "Scan" was one changed line, and was never committed.
