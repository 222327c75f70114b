# Bad input

No request and no stored byte may crash a node, exhaust its memory or hold one of its threads.

## SQL

111 hand-written queries were sent to a node with `--memory 512MiB`, 10,001 rows and a deadline of 1.5 s. A watchdog killed it at
1,000 MiB. Before this work **68 of them did harm**; the shortest was `SELECT repeat('x', 2000000000)`.

| harm | queries | examples |
|---|---|---|
| abort | 10 | `1+1+...` and `EXPLAIN EXPLAIN ...` (stack); `GROUP BY ... ORDER BY max(..) LIMIT 10000000000` and a large centroid count (one allocation) |
| over `--memory` | 37 | `repeat`, `lpad`, `range`, towers of `replace`; a 200 KB literal copied to each row; `sum(v) OVER ()` on a long input; `CUBE` of 30 keys |
| a thread held past the deadline | 21 | 45 unclosed `CAST(`, which the parser tries in two ways each; `WITH` tables that double; `median` over a wide frame |

None could write, change a setting or read a file.

### Options

- **Stop the query in the allocator.** It would catch everything. But an allocator may not unwind, and returning null aborts. Not built.
- **Run SQL in a child process.** Also complete, but the scan, the cache and the snapshot would all have to cross a pipe. Not built.
- **Remove the functions that amplify.** `||`, a long literal and a join amplify too, and `replace` is everyday SQL.
- **Bound each stage before it starts.** Chosen; `crates/query/src/sql/guard/mod.rs` has the map. It is a list, so it can have gaps, and
  each new DataFusion must be fuzzed again. The generator takes its functions from DataFusion's registry for that reason.

Three things were not obvious.

- A worst case is useless as a verdict: `regexp_replace(body, '[0-9]+', '<n>', 'g')` could triple its input and never does. So a call whose
  worst case is large is made in slices, and only what it really returned stays charged. Slices also let the deadline in.
- Nothing says when a function's result has been used. The meter keeps a weak reference, and stops charging when that is dead.
- The optimiser calls functions on constants before the query has a meter. They refuse to make over 1 KiB there, and DataFusion then
  leaves the call for run time, where it is charged.

With the first version, 3 of the 111 still did harm. Two are cured (the grouping limit, and a join's pieces that never yielded).

### Wrong guesses

- Weighing the plan would catch `struct(x, x)` doubling through `WITH` tables. It did with 40 steps only because that is many tables;
  16 steps of four fields hung inside the planner, before there was a plan. Hence `breadth.rs`.
- Slices are free. `concat` sizes its result by all the bytes behind a slice, and a test held 346 MB against a limit of 64 MiB. They are now copied.
- Counting a `WITH` table both where it is defined and where it is used is close enough. It refused a plain chain of 20.

### Still open

- **One regular expression on one long value cannot be interrupted.** `regexp_count(body, 'y*z|y')` is quadratic, and on a body of
  500,000 `y` it holds a query thread past its deadline. Pricing every search at its worst would refuse ordinary ones.
- Planning still cannot be interrupted. The slowest that was found within the limits, 490 additions, took 1.4 s on a busy machine.
- Working memory is at least 128 MiB for all queries together, so on a node under about 512 MiB it is not inside `--memory`.

## Fuzzing

The harnesses are tests named `fuzz_*`, on `crates/fuzz`. They mutate valid input with knowledge of its structure, and an allocator counts
what each case holds. None is guided by coverage, which would need a second build of every dependency.

- **OTLP**: one message is changed, however deep, and the lengths around it are mended. What is accepted is also stored, merged and read back.
- **Stored objects**: the change is made inside a zstd frame or beside it, and lengths and checksums are then made to fit.
- **Catalog**: the simulated cluster, with charter, lease, ledger rows and peer messages garbled as they are read. SlateDB's own files are not fuzzed.
- **SQL**: with mild arguments the answer must be plain DataFusion's, which is what shows that the guards change no answer.

Each was meant to run for ten CPU-minutes. **None did**: the machine was busy, and these are the times that they got. `make fuzz` runs them all.

| test | cases | accepted | CPU seconds | most held | found |
|---|---|---|---|---|---|
| protobuf | 1,223,125 | 58% | 149 | 46 MB | nothing |
| JSON | 1,340,040 | 17% | 136 | 37 MB | nothing |
| gzip and zstd | 481,345 | 5% | 139 | 83 MB | nothing |
| data files, before the cure | 8,191 | | 62 | | a hang |
| data files, after | 80,706 | 37% | 137 | 56 MB | nothing |
| indexes | 1,229,879 | 55% | 405 | 60 MB | nothing |
| rollups | 2,046,695 | 36% | 395 | 67 MB | nothing |
| catalog | 136,330 | 73% | 411 | 0.5 MB | nothing |
| SQL | 92,650 | 14% of the first 15,444 | 137 | 160 MB in those | a hang, which ended the run |

- A map's page that claims more values than its repetition levels hold makes Parquet's reader loop for ever. `data/page.rs` now counts them first,
  and bounds the other counts that the reader allocates by. Parquet also panics on malformed pages in ten places or more; those were already caught.
- The planner reads the arguments of `map(...)` twice, so nested calls took exponential time. `syntax.rs` now counts them twice.

### The second round, of 640 to 720 seconds each

These are wall seconds on a busy machine, so some may be short of ten CPU-minutes. Longer runs found more, and **SQL is still not safe from a hostile user**.

| test | cases | found |
|---|---|---|
| protobuf; JSON; gzip and zstd | 10.6M; 9.8M; 2.7M | nothing |
| catalog | 240,915 | a panic on an absurd uptime in a leader's reply; fixed |
| data files | | Parquet's reader skips a plain text by its length unchecked, and then asks for exabytes. `data/page.rs` now adds the lengths up first |
| data files, indexes and rollups, after that | 0.7M; 1.9M; 3.1M, in 32 CPU-minutes | nothing |
| SQL, ended each time by what it found | about five CPU-minutes | `CASE` nested in conditions plans in exponential time; now refused. And the two below |

**Open.** Both build deeply nested types. To see one: `STRATUM_FUZZ_SEED=N cargo test --release -p stratum-query --lib fuzz_ -- --nocapture`.

- Seeds 1798784524108670 and 1798783683025013: one holds a thread for over a minute, and the other asks for 3 GB. One wraps `array_repeat` in `CASE`
  some twenty deep, and the other nests maps eight deep through `WITH`. A limit on how deeply a type may nest, in every expression, should end both.

Not fuzzed: the messages by which query nodes share a scan, Flight SQL's framing, the search language and Jaeger's parameters.
