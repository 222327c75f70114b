# ClickHouse, side by side

ClickHouse is what a good team would otherwise run, so it is the one to beat, and a win over a badly set up one would be worth
nothing. Where there was a choice, it got the option that suits this workload. It answers the same crowd, and the same oracle
checks it. It is version 26.11, embedded by chdb in one Python process, which only passes bytes: 100 queries of `sleep(1)` at once
took 1.8 s together.

## How it is set up

The tables are those of the OpenTelemetry Collector's exporter, with text indexes, on an S3 disk whose metadata is local. The departures:

| change | why |
|---|---|
| both tables sorted by (service, time) | The exporter sorts logs by five minutes first. At 50M records over 14 days, five minutes are 10,000 lines, about one granule, so a service's query would read every service (computed; not run). |
| host, pod, version, route and status code as columns | The first advice of its tuning guide. Stratum has a column for the host alone. |
| log attributes indexed as `key=value`, as ClickStack does | the index alone finds an id |
| no indexes on scope attributes or span names; not the exporter's other Kubernetes columns | nothing here would use them, and they cost ingest |
| parts under 128 MiB packed into one object | a part would be dozens of PUTs |
| each day of history merged into one part before measuring | the fewest indexes to look in |
| marks and primary keys loaded at start; new parts written through the cache | a cold start and recent windows cost less |
| cache segments of 4 MiB, aligned to 256 KiB | the defaults, 32 and 4 MiB, would leave room for few ranges in 98 MB |
| a server's background pools, and more threads for S3 | chdb ships with two threads for merges |
| Native blocks, one insert a second for each table, acked when in the bucket | what its documentation advises |
| 64 queries at once, and the rest queue | With no bound and `max_threads` at 32, 24 queries of one run failed; those printed had run out of files. The machine allows 20,000; ClickHouse's packages ask for 500,000. |

Only the last was prompted by a measurement. The others follow from its documentation or from arithmetic, and were not timed one by one.

Left out: projections and rollup views written for particular queries, which would mostly help `errors-by-service`, not its worst kind;
the query cache, whose answers are stale; and the columns cache, which is off by default and would be a second data cache. It also has
less to do than Stratum: it decodes no OTLP, does not recognise a request sent twice, and loses its tables if its local disk is lost.

## What was tried

Twelve queries for each cell, interleaved on one server so that all met the same noise; 50M records, live ingest, and a load average
near 100 on 32 cores. Median ms. Only large differences mean anything.

| | trace by id | a trace's logs | id | newest lines |
|---|--:|--:|--:|--:|
| **as committed** | 1751 | 1193 | 3946 | 798 |
| the text index alone, without the look-up table | 2525 | | | |
| `max_threads` 32, not 8 | 1803 | 987 | 2364 | 588 |
| indexes read before any data | 3660 | 2088 | 5244 | 614 |
| no prefetching read pool | 2815 | 1110 | 4330 | 653 |
| no lazy materialisation | 1950 | 1396 | 4160 | 1834 |
| no filesystem cache | 2259 | 1578 | 3858 | 1432 |

More threads are the one change that may help, since a thread waits for each read. With 200 engineers they left the medians where they
were and cost 15% more CPU, in one pair of runs on a busy machine. So the default stays, and a comparison should take the better of
it and `--flag set=max_threads=32 --flag set=max_threads_min_free_memory_per_thread=0`.

I expected seconds at the median, since a prototype had measured p99s of 2 to 44 s with no data cache. Set up like this, most everyday kinds take
under half a second when it has its cores.
