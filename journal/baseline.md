# The baseline

Every gain is measured against a baseline, commit 1f0fa11. It has no indexes, rollups or hedging.
Both runs below are 20M records over 14 days on three nodes that share 8 cores, with 50,000 records a second coming in, for two
minutes, once. The machine was busy with other work, on those cores too; [docs/benchmarks.md](../docs/benchmarks.md) has quiet runs.

Ten engineers: `stratum-lab bench --records 20M --engineers 10 --dashboards 0`

| kind              | queries | failed | wrong | p50 ms | p99 ms | requests | MB read |
|-------------------|--------:|-------:|------:|-------:|-------:|---------:|--------:|
| trace-old         |      15 |      0 |     0 |    215 |    376 |    131.2 |    5.63 |
| trace-new         |      12 |      0 |     0 |    186 |    313 |    110.6 |    2.54 |
| trace-unknown     |      14 |      0 |     0 |    180 |    480 |    112.4 |    2.60 |
| trace-logs        |      13 |      0 |     0 |    689 |   1062 |   1179.8 |    8.31 |
| errors-by-service |      20 |      0 |     0 |    198 |    305 |    197.9 |   10.60 |
| newest-lines      |      18 |      0 |     0 |    247 |    395 |     20.3 |    2.02 |
| histogram         |      11 |      0 |     0 |    137 |    193 |     16.7 |    0.79 |
| word              |      11 |      0 |     0 |    225 |    391 |     18.9 |    4.43 |
| id                |      24 |      0 |     0 |   1231 |   1800 |    612.5 |  400.50 |
| lines-around      |      20 |      0 |     0 |    110 |    387 |     16.0 |    2.60 |
| errors-by-facet   |      16 |      0 |     0 |    123 |    323 |     19.9 |    1.00 |
| status-codes      |      12 |      0 |     0 |     81 |    183 |     12.7 |    0.52 |
| trace-search      |      18 |      0 |     0 |    464 |    856 |    119.6 |   16.82 |
| latency           |       7 |      0 |     0 |     81 |    209 |     13.9 |    0.87 |
| (substring)       |       5 |      0 |     0 |    313 |    428 |     20.8 |    4.75 |
| (ad-hoc)          |       2 |      0 |     0 |    182 |    200 |     64.0 |    1.52 |
| (join)            |       2 |      0 |     0 |    143 |    385 |     64.5 |   13.77 |

    store:   20003053 records in 33 files, backlog 0; 671 MB, 33.6 bytes a record (212 raw), written 2.8 times
    ingest:  50092 records/s; ack p50 603 ms, p99 917 ms, 0 retries; written 4.0 times; ended with 75 files, backlog 46
    cpu:     nodes 1.15 cores, 43041 records a CPU-second, largest 1317 MB; benchmark and S3 0.26 cores
    answers: 0 wrong, 0 failed, 0 stale
    worst everyday p99: 1800 ms (id)

200 engineers and 20 dashboards: `stratum-lab bench --records 20M`

| kind              | queries | failed | wrong | p50 ms | p99 ms | requests | MB read |
|-------------------|--------:|-------:|------:|-------:|-------:|---------:|--------:|
| trace-old         |     299 |      0 |     0 |    306 |   2554 |    122.9 |    5.55 |
| trace-new         |     250 |      0 |     0 |    241 |    634 |    129.4 |    3.56 |
| trace-unknown     |     256 |      0 |     0 |    229 |    593 |    124.2 |    3.30 |
| trace-logs        |     262 |      2 |     0 |    714 |   4884 |   1076.1 |    6.99 |
| errors-by-service |     333 |     52 |     0 |    814 |    inf |    161.9 |    8.90 |
| newest-lines      |     368 |      5 |     0 |    214 |    inf |     11.0 |    1.76 |
| histogram         |     332 |     34 |     0 |    178 |    inf |     15.7 |    0.97 |
| word              |     330 |      3 |     0 |    287 |   3149 |     16.8 |    4.84 |
| id                |     265 |      1 |     0 |   4011 |  27269 |    559.7 |  394.98 |
| lines-around      |     235 |      4 |     0 |    151 |    inf |      7.8 |    1.72 |
| errors-by-facet   |     426 |      2 |     0 |    197 |   1251 |     24.9 |    1.27 |
| status-codes      |     343 |     49 |     0 |    193 |    inf |     17.6 |    0.72 |
| trace-search      |     338 |      2 |     0 |    600 |   7832 |    121.3 |   15.24 |
| latency           |     362 |      0 |     0 |    166 |   1086 |     13.0 |    0.86 |
| (substring)       |      67 |      0 |     0 |    192 |   1411 |     16.2 |    4.35 |
| (regex)           |      80 |      0 |     0 |    218 |   2546 |     15.6 |    4.10 |
| (ad-hoc)          |      77 |      0 |     0 |    175 |   1262 |     33.5 |    1.20 |
| (join)            |      62 |      4 |     0 |    387 |    inf |     54.4 |   12.35 |

    store:   20000671 records in 33 files, backlog 0; 671 MB, 33.6 bytes a record (212 raw), written 2.8 times
    ingest:  49917 records/s; ack p50 672 ms, p99 1103 ms, 0 retries; written 3.4 times; ended with 89 files, backlog 60
    cpu:     nodes 7.06 cores, 6667 records a CPU-second, largest 2089 MB; benchmark and S3 1.58 cores
    answers: 0 wrong, 158 failed, 0 stale
    worst everyday p99: inf ms (status-codes)

A failed query counts as an endless wait. The failures that were printed were all refusals for want of memory: searches for an id
read 400 MB each, and their read-ahead took the pool that other queries needed.
