# Aggregates: rollups, and remembered partial results

**The problem.** Six of a dashboard's nine panels are aggregates, and at the baseline each read every row that it counted. Errors by
service over a day took 198 GETs at 20M records. At Kestrel's size it would take 7,500 even from counts kept in each file (computed).

## Where an aggregate is split

| option | |
|---|---|
| rewrite the SQL plan to sum a table of counts | It serves counts only, and every phrasing needs a rule of its own. |
| **take DataFusion's first half of the aggregation into the scan** | The scan yields partial states, and does not have to say where from. |

The second gives three sources one way out: rollups, states remembered from earlier queries, and rows. It also lets a peer do the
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

@PARTIALS@

## Found on the way

- Arrow 59 casts a dictionary to string views without looking at the NULLs among its values, so `count(level)` from a rollup counted
  rows that have no level. The random comparison with a plain table caught it on its first run.
- A second path that counted by dictionary codes was designed for speed, and not built: remembering states removes most of the rows
  that it would have counted.
