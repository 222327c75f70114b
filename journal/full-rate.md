# Kestrel's full rate

**1.9M records a second hold on 16 cores, and 200 engineers beside them have a worst everyday p99 of 1.3 s.** It took two attempts.

Every run was made once. Machines were virtual, of 8 cores and 32 GiB; their speeds differ by up to a factor of two, and their network costs CPU.
Four had the roles `ingest,compact,catalog` and four `query`. The store was preloaded with 200M records over 14 days, and the run took 20 minutes.
`--snapshot-lifetime` and `--query-timeout-max` were 1m, to fit the bucket. After ten minutes a writing node and a query node were destroyed and the
leader, another writing node, was cut off for 30 s, all at once.

    stratum-lab bench --url $QUERY_NODES --ingest-url $WRITERS --s3-url $SHARDS --sender $SENDERS --keep sent --outside-faults \
        --records 200M --settle-max 15s --rate 1900k --gzip --dashboards 0 --duration 20m --check-one-in 300

## The two runs

| p99, apart from the minute of the faults | target | first, 851ac22 | **second, 5f1c804** | the second's minute of faults |
|---|---|---|---|---|
| ack, by minute | 1.5 s | 1.0 to 1.6 s | 1.0 to 1.4 s, and 1.51 in the next minute | 5.8 s |
| trace by id: old, new, unknown | 1 s | 1.11, 1.24, 0.87 s | 0.36, 0.33, 0.23 s | 0.98, 0.94, 0.83 s |
| errors by service | 1 s | 3.23 s | 0.32 s | 1.4 s |
| trace search, id, word | 2 s | 3.29, 2.88, 2.61 s | 1.27, 0.93, 0.80 s | 2.8, 1.3, 1.0 s |
| the other seven everyday kinds | 2 s | 0.94 to 1.51 s | 0.30 to 0.48 s | 0.8 to 3.4 s |
| the worst of them in minute 20 | | 6.5 s | 1.2 s | |
| joins | | 45 of 702 passed 60 s | 16 s; none of 737 failed | 19 s |
| backlog, in files | level | 540 to 1,100 | 510 to 940 | 680 |
| wrong answers; the final count of 2.5 billion | none; exact | none; exact | none; exact | |

Traces and lines are always checked, but of totals, percentiles and trace searches only one in 300.
In the first run the query node was not replaced. In the second, the two came back empty after 96 and 163 s. The benchmark does not wait for `/ready`, so
six queries reached the new query node while it started, and got its 503. No other failed. 206 answers called themselves stale.

| the second run | cores | with the network | most memory of a node, of 26 GiB |
|---|--:|--:|--:|
| writing and merging | 14.3 | 16.2 | 4.8 GiB |
| merges of a day that 20 minutes do not show ([index-at-scale.md](index-at-scale.md)), computed | 1.0 to 1.8 | | |
| queries | 8.8 | 11.6 | 16.2 GiB |

3.7 bytes were uploaded for each kept. A dense record is 35 bytes.

**Was the bucket the limit?** Not on average. It was 24 shards on six machines, five of which also made the load. Each used under half its cores, and sent 0.8 to 1.0 Gbit/s,
where its busiest second reached 3.7 to 4.5. Those seconds may have had a part in the slowest queries.

## On fewer machines

These are rates that held, not the most that would. No checked answer was wrong. The later two had only two machines for the bucket and the load.

| cores | commit | preloaded | records/s | minutes | ack p99 | worst everyday p99 |
|---|---|---|---|---|---|---|
| 16 | 851ac22 | 10M | 475,000 | 4 | 1.39 s | 0.60 s |
| 32 | 851ac22 | 20M | 950,000 | 4 | 1.05 s | 0.80 s |
| 32 | 5f1c804 | 100M | 950,000 | 8 | 1.48 s | 1.08 s |
| 16 | 5f1c804 | 50M | 475,000 | 8 | **1.64 s** | 0.71 s |

The two smaller columns of [sizing-runs.md](sizing-runs.md#three-sizes-on-earlier-builds) are runs of three minutes with 851ac22, and are recorded only there.

## What was in the way

In the first run 68 of the first 69 slow queries were joins, and kinds that read 1 MB slowed with them. Query nodes had half their cores idle.

| bottleneck | how we knew | cure |
|---|---|---|
| A dense day's indexes and rollups stopped merging | a simulation of the policy at that density | [index-at-scale.md](index-at-scale.md) |
| Page faults stalled query nodes | half their CPU was the kernel's | [query-priority.md](query-priority.md) |
| A count read millions of errors one by one | 1.4 s for 187 kB, in the slow-query log | the same |
| A join read every span's trace id on one node | the slow-query log | the same |
| Large queries filled the cores and the network | switches, changed every minute | the same |

We did not measure each cure alone at this rate, and the second run's machines may have been faster.

## Wrong guesses

- The 286 files of a service's last 15 minutes were expected to break first. Everyday kinds averaged 2 to 124 GETs, and their medians held.
- After the first run we blamed the joins' network alone. A window on large reads, tried then by itself, gave 3.9 and 2.7 s.

## Not known

- **What an hour or a day of dense data costs.** Percentiles, counts by attribute, substrings and joins read their whole window, and only the
  15-minute windows were ever full. The join's median doubled during the run.
- The most that each size of cluster can take.
- A trace search reads 31 MB on average and up to 190: whole row groups, for every second in which the index has seen each of its traces.
