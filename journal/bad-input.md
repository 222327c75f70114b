# Bad input

No request and no stored byte may crash a node, exhaust its memory or hold one of its threads.

## SQL

111 hand-written queries were sent to a node with `--memory 512MiB` and a deadline of 1.5 s. Before this work **68 did harm**: 10 aborted
it, 37 took it over `--memory` and 21 held a thread. The shortest was `SELECT repeat('x', 2000000000)`. None could write or read a file.

| option | verdict |
|---|---|
| Stop the query in the allocator | It would catch everything, but an allocator may not unwind. Not built |
| Run SQL in a child process | Complete too, but the scan, the cache and the snapshot would cross a pipe. Not built |
| Remove the functions that amplify | `\|\|`, a long literal and a join amplify too, and `replace` is everyday SQL. Never committed |
| Bound each stage before it starts | **Chosen** at first, and since replaced by [worker processes](sql-workers.md). It is a list, so it can have gaps, and each new DataFusion must be fuzzed again |

A worst case is useless as a verdict: `regexp_replace(body, '[0-9]+', '<n>', 'g')` could triple its input and never does. So such a call
is made in slices, and only what it really returned stays charged, for as long as a weak reference finds it alive.

### Deep types were the wrong guess

Two fuzz cases built deeply nested types, and we took a limit on depth to be the cure. It would have cured neither.

- Maps nested eight deep asked for 3 GB, but so did **three**. DataFusion builds a nested value from a slice for each row, and Arrow
  gives the result every text buffer of every slice, so the list grows by the rows at each step. `buffers.rs` gathers them.
- `array_repeat` inside twenty `CASE`s hung, but so does any function. DataFusion keeps no expression's type, and works some out twice.

So the generator was taught to stack any step that can take its own result. All six of its first runs died within 6,000 cases. It found the
same doubling in calls by a second name (`length(length(...))`, 30 deep, asked for over 2 GB), casts, `coalesce`, subqueries and `WITH` inside
`WITH`. `syntax.rs` and `weight.rs` now count each as DataFusion pays for it. Depth is bounded too, for the stack's sake.
That limit, `types.rs`, was never committed alone: it came with `buffers.rs`, in "Bound nested types, patterns, repeated searches and the retyping of expressions" (d4f9cb3).
Our own cure once caused it: charging each `CASE` put a function between every two. The fuzzer found that within minutes.
It is in "Charge what a cast or a CASE copies" (588b251), and the cure is "Charge only the outermost of a chain of CASEs" (92015c3).

### Regular expressions

`regexp_count(s, 'y*z|y')` is quadratic. Pricing each search at its worst would refuse ordinary ones, and rehearsing it against the clock
would do the work twice. Neither was committed. So `matches.rs` does the three functions that search repeatedly, and looks at the clock between matches.
On 500,000 `y` it now stops at its deadline. The price, in CPU milliseconds on 200,000 lines, on a busy machine:

| | DataFusion's | ours |
|---|---|---|
| `regexp_like`, which is unchanged | 44, 56 | 46, 48, 54 |
| `regexp_count` of `\d+` | 158, 180 | 266, 296, 298 |
| `regexp_replace` of every `\d+` | 296, 320 | 314, 366, 376 |

A pattern takes memory too: a place for each group at each state (10 GB for 40 KB of `(a?)`, computed), and over 2 GB to parse 8 MB.
`patterns.rs` checks each, even one that is computed or smuggled in as flags.

### The time of one search, and of planning

Nothing can interrupt the search of one text. At worst it takes 8 to 12 ns for each byte and each place of the pattern at which it can be at once: the pattern's *width*.

| option | verdict |
|---|---|
| Walk the automaton ourselves, and look at the clock | It would refuse nothing, but finds no groups, and gives up at `\b` outside ASCII. Not built |
| Limit the pattern's length times the text's | A pasted line or a list of words is long, but not slow. Not built |
| Limit its width times the text's length, and search a batch in slices | **Chosen**: `width.rs`, `searches.rs`. Plain text counts 1 or 2 a word |

The limit is 2²⁸, so that a width of 256 can search the largest record. Half of that would halve the overrun, and refuse more. Seconds, on one core, with a deadline of 0.3:

| | before | after |
|---|--:|---|
| `[0-7].{1000}x` on 1 MB of hex | 8.3 | refused |
| the like of it on 512 rows of 4 KB, in one batch | 13.6 | stopped at 1.8 |
| `LIKE` with 4,000 `_` on 1 MB | 4.4 | refused |
| `has_token` of 20,000 `a` in a million | 15.4 | refused |
| just inside the limit: a width of 30 on 8 MB | 3.0 | 3.0 |
| planning 1,750 classes of all Unicode, with `~*`; with `(?i)` | 9.5; 21.0 | refused |
| planning 18 computed patterns of 60 KB | 18.2 | stopped at 0.4 |
| planning 30 such classes in a filter over 30 `UNION`s | 7.7 | stopped at 0.3 |

We guessed that a price for such classes would cure planning. The last two rows have that price in both columns: the optimiser parses every copy of a
pattern in every pass. So now it sees only slight patterns, and each of its rules looks at the clock (`optimising.rs`).

Everyday searches are no slower. Milliseconds for a million lines, the best of seven, twice, on a busy machine, before the change to the optimiser:

| | before | after |
|---|---|---|
| `LIKE '%timeout%'` | 121, 103 | 114, 84 |
| `has_token` | 186, 122 | 123, 115 |
| `took \d{4}ms` | 213, 166 | 147, 172 |
| any of 100 words, ignoring case | 298, 235 | 299, 233 |

### Still open

- A search just inside the limit holds a query thread for three seconds. What comes before and after the optimiser is bounded in size, but does not look at the clock.
- A regular expression that names a class that there is not, such as `\p{Nothing}`, fails only once a row is searched.
- Where DataFusion names a column by printing its expression, as under `FILTER`, the guard's functions show in the name.
- Working memory is at least 128 MiB for all queries together, so on a node under about 512 MiB it is not inside `--memory`.
- DataFusion panics on a few calls, such as `lpad` to a column of negative lengths. That fails the one query.
- DataFusion's `array_has([a, b], 'x')` is NULL if `b` is, but false if the list is made otherwise. We answer as it does. The fuzzer met this
  once, as a wrong answer, and can again.

## Fuzzing

The harnesses are tests named `fuzz_*`, on `crates/fuzz`, and `make fuzz` runs them. They damage valid input with knowledge of its structure,
mend the lengths and checksums around the damage, and count what each case holds. None is guided by coverage, which would need a second
build of every dependency. SlateDB's own files are not fuzzed. With mild arguments, SQL must get plain DataFusion's answer.

From new seeds, on the server's code as of "Charge only the outermost of a chain of CASEs". The time is the test's own thread's.

| test | CPU minutes | cases | accepted | most held | slowest | failures |
|---|---|---|---|---|---|---|
| SQL | 33.4 | 995,443 | 16% | 197 MB | 1.95 s | 1 |
| the search routes | 10.0 | 155,516 | 40% | 9 MB | 1.23 s | 0 |
| Jaeger's parameters | 10.0 | 186,688 | 67% | 3 MB | 0.38 s | 0 |
| Flight SQL | 10.0 | 4,768,380 | 16% | 42 MB | 1.59 s | 0 |
| OTLP protobuf | 10.0 | 8,395,431 | 57% | 66 MB | 0.25 s | 0 |
| OTLP JSON | 10.0 | 7,629,148 | 17% | 37 MB | 0.10 s | 0 |
| gzip and zstd | 10.0 | 2,258,853 | 5% | 83 MB | 0.08 s | 0 |
| data files | 10.0 | 615,016 | 35% | 59 MB | 0.14 s | 0 |
| indexes | 10.0 | 1,769,208 | 55% | 60 MB | 0.22 s | 0 |
| rollups | 10.0 | 3,058,183 | 36% | 67 MB | 0.22 s | 0 |
| catalog | 10.0 | 196,556 | 73% | 0.4 MB | 0.01 s | 0 |
| fan-out messages | 10.0 | 70,782 | 67% | 46 MB | 0.47 s | 0 |

No case aborted, hung or held too much. In the one failure we refused `-to_timestamp_nanos(0, s, s)`, which DataFusion answers. That is cured.
Fan-out is checked for harm only, since a damaged reply that parses is believed.

What earlier runs found, beside the above. All are cured.

| in | finding |
|---|---|
| data files | Parquet's reader loops for ever on a map's page with too many values, and skips a text by an unchecked length. `data/page.rs` counts first |
| catalog | A panic on an absurd uptime in a leader's reply |
| Jaeger | Thousands of tags overflowed the test's stack, and 8,000 held a real node's thread for over 20 s. A search may have 64 |
| fan-out | Arrow's reader asked for the 137 GB that a damaged reply claimed. Other damage still panics in it, which fails only that query |
| SQL's answers | A remembered aggregate served a NULL list of another type. `to_char` of one time used the first row's format for every row |

Four failures were the SQL harness's own. It counted as the node's memory its own 60 MB of text, and the reference engine's. It compared answers
that DataFusion itself gives otherwise row by row, or that describe the plan (`arrow_field`). And it wanted an answer where only the optimiser drops a mistake.
A review of those four found one too lax: it passed any answer where DataFusion had two. Ours must now be one of them. The runs in the table of tests had the lax rule.

### SQL again, more strictly

Now the names and types of columns are compared too, and the type that `arrow_field` reports. A failure of any kind needs DataFusion to fail as well, or to fail
in the same words without its optimiser. Still unchecked are an answer where DataFusion has none, and a name in which the guard's functions show.
Each row is a later build, on new seeds.

| CPU minutes | cases | found |
|--:|--:|---|
| 12 | 375,713 | Those names. The harness's own panic on a time zone that there is not |
| 15 | 468,624 | `regexp_match` with NULL for flags gave another type of text. Cured |
| 5, and a run that aborted | 156,592 | **A long constant in a window's `ORDER BY` asked for 17 GB.** By hand we then found the same in a window's other parts, `string_agg`, grouping sets and a struct's field. Cured, and the generator taught to write them |
| 20 | 620,457 | Nothing |
| 15 | 475,753 | A join held 386 MB, and by hand **1.6 GB**: only its widest row was counted, though a batch can hold many. Cured |
| 12 | 391,085 | Two cases held 390 MB: a scalar subquery's value was kept uncharged, and DataFusion prints it once for each use. By hand, a list of a million in 100 `WHEN`s asked for over **2 GB**. Cured after the next row |
| 11 | 357,470 | Nothing; at most 333 MB and 1.5 s. This is the same build, "Count every wide row that a batch of a join can hold, not only the widest" (e1dc23f) |

So a clean run of half an hour proved little. The first hole had outlasted a million cases, and the others showed only once the generator wrote large subqueries.

## Slow matches

- One that computes for over 200 ms moves to a thread of its own, so it keeps nobody else's query out.
