# One typed way into stored data

**The problem.** A search became SQL text. The asking node parsed and optimised it, and so did every peer, to find the same scan by a
hash. The scan evaluated DataFusion's expressions, whatever they were. Three things could not be built on that:

- An index or a summary must tell from a query whether it can answer. Matching patterns in optimised expressions did that in three
  places, each with its own idea of what `time` or `LIKE` looks like after the optimiser and the guard.
- SQL is untrusted code, and cannot be confined to a process that may be killed while scans on every node run its functions.
- A peer of another release could only be told apart by planning otherwise.

**The decision.** A `ScanRequest` with closed lists of predicates, scalars and measures (`crates/plan`). The scan evaluates those with
Arrow's kernels. SQL that is not on the lists is worked out above the scan, on the asking node.

| for SQL that is not on the lists | |
|---|---|
| Ship serialised DataFusion expressions | Loses nothing, and gains nothing: every node still runs anybody's functions |
| Return rows for it | Simple, but `GROUP BY upper(service)` would stop using rollups, the cache and peers |
| **Group by its inputs, and finish above** | **Chosen.** The scan groups by `service` and counts; the leaf applies `upper` to the groups. `sum(f(x))` is `f(x) * count`. Rows are the fallback, for functions of a body and for aggregates such as `median` |

A scan's partial states are laid out as DataFusion's own, so SQL's second half of an aggregation takes them unchanged, with all its
optimisations.

**Percentiles** were DataFusion's t-digest at first. It has no bound on its error, answers differently as morsels arrive in another
order, and cannot take a count of equal rows, which is all that a summary has. They are now counts of values rounded by at most 1%
(`scan/src/aggregate/percentile.rs`). Buckets cut by a float's bits would be quicker, but would turn 200 ms into 199.2 and a status of 503
into 502, and their error would add to that of any coarser bucket that feeds them. So the edges are round decimal numbers.

**`ORDER BY time LIMIT n` under a filter that the scan cannot apply** no longer knows when to stop. Declaring the leaf sorted lets
DataFusion's top-k stop, but only when the next *matching* row arrives, which may be never. Paging by limit must buffer a page to drop
its ties. So the leaf asks for windows of time, each eight times the last (`sql/src/windows.rs`).

**Regular expressions.** The guard refused a text if its length times the pattern's width passed 2^28, so one 1 MB line made
`/error.{0,300}timeout/` a 400 for everybody. The scan now steps a lazy DFA through such a text, and can leave it at any byte. What is
still refused is a Unicode `\b` in a long text that is not ASCII, which a DFA cannot decide.

**What it costs.**

- A function of the body, as in `GROUP BY regexp_match(body, ...)`, is no longer cached or worked out on peers.
- A test of `service` that is not on the lists, such as `length(service) > 3`, no longer skips row groups. Rollups still answer it.
- A join's runtime filter is built from the small side's listed filters alone, so it may pass more.

**Measured** against 52141bb, alternately, on a very busy machine: 6M records, two nodes on four cores, 40 s a run, every kind in SQL, no
wrong answer. CPU is the nodes' whole, ingest included. The waits are mostly noise; bytes and requests are good. Percentiles were still t-digests.

| before / after | CPU a query, ms | GETs a query | MB a query | worst p99, ms |
|---|--:|--:|--:|--:|
| 14 days, cached | 7.7 / 7.9 | 4.8 / 4.6 | 0.43 / 0.42 | 372 / 356 |
| one hour, no cache | 13.4 / 12.4 | 7.9 / 8.2 | 1.92 / 1.98 | 1,257 / 1,162 |
| the same again | 11.6 / 12.2 | 7.7 / 8.2 | 1.86 / 1.93 | 1,099 / 1,223 |

A second pair of the first took 0.47 / 0.44 cores, read 937 / 938 MB, and had a p99 of 355 / 383 ms.

**Wrong guesses.** I meant to refuse a bad pattern when the request is compiled. SQL accepts one as long as no row is searched, and a
test said so. Stepping a DFA with the default leftmost-first matching missed a match after an empty one inside a character; a property
test against the ordinary search found that in 82 cases.

Two tests changed with the design. A peer can no longer plan otherwise, so that case now sends it a request of a newer version. The
yield that is too large to send was made by `repeat`, which now runs above the scan; it is made by fifty keys instead.
