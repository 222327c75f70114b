# Aggregates: rollups, and cached partial results

**The problem.** Six of a dashboard's nine panels are aggregates, and at the baseline each read every row that it counted. Errors by
service over a day took 198 GETs at 20M records. At Kestrel's size it would take 7,500 even from counts kept in each file (computed).

## Where an aggregate is split

| option | |
|---|---|
| rewrite the SQL plan to sum a table of counts | It serves counts only, and every phrasing needs a rule of its own. |
| **take DataFusion's first half of the aggregation into the scan** | The scan yields partial states, and does not have to say where from. |

The second gives three sources one way out: rollups, states cached from earlier queries, and rows. It also lets a peer do the
work and send back little. Whether rollups can answer is decided from the optimised expressions: they may use only the service, level,
name, kind and status, and the time only inside something that bins it. So `count(DISTINCT upper(service))` in a CTE works, and
`date_trunc('hour', time AT TIME ZONE 'Asia/Kolkata')` rightly does not.

## Exact at any bounds

A range is tiled with hours, then minutes, then seconds. What is left is under a second at each end, and is read from the files.
That sliver is cheap for one service, but cuts through every service's row groups otherwise. So errors, which are what people count across
the company, are also kept at their exact times, and a count of errors reads no covered file at all.

Rollups cost 1.8 bytes a record in thin data (20M over 14 days), where nearly every row has a second to itself.

**GETs grew with the store at first**, from 4.2 at 20M to 9.5 at 200M: a large day's rollup is cut into one object for each grain,
and each edge read all four. Where an edge has few cells, the grains in between are now skipped.

## Remembering partial results

States are kept by plan and by run of row groups, when no time bound cuts through the run. The plan's fingerprint leaves the time bounds
out, so a refresh, or another person's other window, shares them. They take a quarter of `--cache-size`.

200 dashboards over 200M records, with 150,000 records a second coming in, in turn and twice each. The machine was busy, so both
miss the target here, and the p99 is mostly noise.

| | p50 of a panel, ms | worst p99, ms | GETs for errors by host | cores |
|---|---|---|---|---|
| cached | 427-702; 388-663 | 4,110; 4,203 | 8.3; 7.7 | 3.55; 3.43 |
| not, with its share given to the data cache | 1,291-1,552; 857-1,036 | 5,741; 2,359 | 10.2; 8.8 | 3.93; 3.45 |

It halves the median, so it is kept. That it helps the tail is not shown: the tail comes from a burst that meets a large merge, whose
outputs nobody has aggregated yet. Later merges now give way to queries more, and the next run had a p99 of 1.9 s where the last had 2.9.

## Counting by dictionary codes

This was designed at the start and left out, on the guess that DataFusion would group 50M rows a second. It grouped 23 to 31M: most of
the time went to turning codes back into strings, and hashing those. Now a row group's distinct combinations of codes are counted in an
array, and each is handed on with its count, exactly as a rollup's cell is. One core groups 67 to 92M rows a second.

## Found on the way

- Arrow 59 casts a dictionary to string views without looking at the NULLs among its values, so `count(level)` from a rollup counted
  rows that have no level. The random comparison with a plain table caught it on its first run.

## The code that lost

- No rollups: commit 1f0fa11.
- Edges that read every grain, and grouping by DataFusion alone: 1b36b2f, "Index ids, roll up counts, and remember partial
  aggregates".
- Rewriting the plan was never built, and the build that remembers nothing was never committed.
