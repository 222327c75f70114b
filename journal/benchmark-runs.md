# Earlier runs of the benchmarks

These are the figures that [docs/benchmarks.md](../docs/benchmarks.md) gave before [the benchmark at the true rate](true-rate.md), with their commits. All were taken with
170,000 records a second arriving, or far fewer. *Day thirty* is the month as it was [first made](synthesised-past.md), and its command no longer exists.

## On `dense`, `busiest` and `wide`

### With summaries

**The worst everyday p99 is 1.5 to 1.9 s on `dense`, and 3.4 to 5.1 s on `wide`. The aim is 1 s.** No checked answer was wrong. These runs have a tenth or so of the
benchmarks' records, on the machines of the next section, where the nodes have six cores and not eight:

    stratum-lab bench --benchmark dense --records 84M --span 2h --cores 6 --duration 60s --alone 20 --check-each 5 --settle-max 6m

That is two hours of `dense` at its true rate, so no range is longer than that. Commits 52141bb and e3a4c11 took turns on three machines, three runs each; a cell has the lowest and the highest.

| class | commit | failed | p50 ms | p99 ms | MB | GETs | CPU ms |
|---|---|--:|--:|--:|--:|--:|--:|
| one term | 52141bb | 44–50 of about 250 | 1,883–6,229 | endless | 73–99 | 454–497 | 1,456–2,707 |
| | e3a4c11 | 0 of about 730 | 149–161 | **450–562** | 1.6 | 19–20 | 25–29 |
| one service | 52141bb | 18–22 of about 180 | 2,013–5,466 | endless | 95–116 | 374–395 | 1,224–1,992 |
| | e3a4c11 | 0 of about 470 | 169–176 | **747–987** | 3.6–4.0 | 26–27 | 39–63 |
| rows | 52141bb | 11–16 of about 180 | 690–844 | endless | 42–48 | 97–121 | 163–378 |
| | e3a4c11 | 0 of about 490 | 308–323 | **1,547–1,852** | 17–19 | 58–62 | 64–76 |
| needles | 52141bb | 0–1 of about 130 | 268–379 | 2,858–5,704 | 7–8 | 18–21 | 46–63 |
| | e3a4c11 | 0 of about 350 | 175–196 | **696–838** | 3.7–4.3 | 17–18 | 25–34 |
| scans | 52141bb | 21–25 of about 40 | endless | endless | 13–21 | 56–60 | 4,042–7,522 |
| | e3a4c11 | 0 of about 120 | 304–305 | 345–355 | 194–199 | 230–244 | 1,083–1,187 |

A scan's wait is to its first partial answer. The slowest of the rows are pages of 1,000 scattered rows, for which hundreds of row groups are read whole.

| | 52141bb | e3a4c11 | the aim |
|---|--:|--:|--:|
| stored bytes a record | 44.7–44.8 | 49.9, or 12% more | 10% more |
| µs of CPU to load and compact a record | 7.9–9.7 | 9.8–11.3, or 16 to 34% more on the same machine | 25% more |

The other benchmarks ran on e3a4c11 alone, with the same flags but for their size. These are p99s in ms, and the queries that failed:

| | runs | one term | one service | rows | needles | failed | bytes, µs a record | largest node |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `busiest --scale 0.15` | 1 | 346 | 1,320 | 1,631 | 536 | 0 | 52.2, 9.3 | 2.6 GB |
| `wide --scale 0.12` | 3 | 1,540–5,132 | 835–1,134 | 3,414–4,664 | 748–872 | 0 | 66, 13–18 | 3.0 GB |
| `wide-days --scale 0.1` | 1 | 41,746 | 360 | 4,228 | 1,045 | 3 of 2,121 | 61.0, 12.3 | 2.0 GB |

In earlier runs of 52141bb, 135 of 594 everyday queries failed on `busiest`, at 45.8 bytes a record, and 87 of 1,080 on `wide`, at 49.7.

- On `thin` at 20M records, in three alternate runs each, the worst p99 is 412–435 ms, against 406–440 for 52141bb. A record takes 25 to 35% more CPU there, and so does the crowd.
- At that scale `wide-days` has under 100 rows a second, for which summaries keep no short periods, so a word's chart is a scan.
- Three runs of `wide` on commit 65812d1 were far worse, with a p99 of 50 s or more for one term: a few periods were scanned for every service. The runs above did not
  meet that, and its cause is not known, so it may still happen.

### Commit 52141bb

It has no summaries, and ignores `round`. **It misses every class on every benchmark**, at a quarter to a third of their size. No checked answer was wrong.
Each ran once, on a virtual machine of eight cores (AMD EPYC) that ran nothing else, with the bucket on its disk, which set the scale. The nodes had six cores, not eight.
The lab was that of commit a624166.

    stratum-lab bench --benchmark NAME --scale SCALE --binary PATH/TO/52141bb/stratum --cores 6 --loose-percentiles --keep FOLDER

| | class | queries | failed | p50 ms | p99 ms | MB | GETs | CPU ms |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `dense` | one term | 544 | 106 | 1,085 | endless | 71 | 591 | 3,149 |
| `--scale 0.25` | one service | 352 | 46 | 1,314 | endless | 167 | 642 | 1,758 |
| 251M records | rows | 388 | 29 | 631 | endless | 49 | 97 | 975 |
| | needles | 275 | 1 | 355 | 48,117 | 18 | 34 | 33 |
| | scans | 90 | 33 | 3,602 | endless | 38 | 65 | 26,007 |
| `busiest` | one term | 400 | 162 | 8,316 | endless | 115 | 425 | 8,988 |
| `--scale 0.3` | one service | 207 | 87 | 48,665 | endless | 268 | 910 | 4,920 |
| 199M records | rows | 210 | 42 | 1,919 | endless | 75 | 143 | 2,304 |
| | needles | 159 | 2 | 737 | endless | 13 | 35 | 73 |
| | scans | 49 | 34 | endless | endless | 6 | 85 | 12,643 |
| `wide` | one term | 676 | 138 | 1,902 | endless | 74 | 442 | 16,040 |
| `--scale 0.3` | one service | 349 | 18 | 280 | endless | 33 | 97 | 971 |
| 214M records | rows | 369 | 39 | 831 | endless | 45 | 186 | 584 |
| | needles | 262 | 2 | 446 | 11,002 | 15 | 36 | 64 |
| | scans | 81 | 52 | endless | endless | 86 | 690 | 11,833 |
| `wide-days` | one term | 1,178 | 92 | 422 | endless | 80 | 179 | 2,909 |
| `--scale 0.35` | one service | 604 | 0 | 149 | 8,949 | 5 | 18 | 43 |
| 210M records | rows | 633 | 8 | 314 | endless | 29 | 64 | 365 |
| | needles | 455 | 2 | 343 | 38,519 | 20 | 50 | 46 |
| | scans | 144 | 49 | 765 | endless | 35 | 108 | 7,815 |

A query failed by running out of 60 s, or a scan by showing nothing in 10 s. When over 1% fail the p99 is endless. The nodes' cores were full throughout, and people who wait ask less:
200 who were answered at once would ask 4,800 queries. Asked alone, the longest of four scans ended in 4 to 9 s. `busiest` and `wide` hold more than their scale,
because the time that loading took was filled at the same density.

| | `dense` | `busiest` | `wide` | `wide-days` |
|---|--:|--:|--:|--:|
| stored bytes a record, in those runs | 45.0 | 46.1 | 49.1 | 56.8 |
| the same at about 20M records | 46.1 | 46.2 | 52.0 | |
| µs of CPU to load and compact a record, at about 20M | 7.5 | 7.3 | 9.7 | |
| `--preset dashboards --duration 65s`, at 50M records: panels that failed | 443 of 5,292 | | 1,269 of 5,630 | |
| and their p50 | 17 s | | 46 s | |

The runs at 20M were `--scale 0.02` (`dense`) or `0.03`, with `--engineers 0 --rate 0 --duration 1s`, on a busy machine. The dashboards shared their machines with a lightly used bucket.

**`dense` at its full size** ran once, on four such machines: the two nodes on one, the benchmark on another, and four shards of the bucket on the other two ([as below](../docs/benchmarks.md#on-several-machines)).
The nodes had caches of 512 MiB, and were not restarted after loading. It held 1,022M records at 44.3 bytes each, which took 21 minutes to load and 10 more to compact.

| | one term | one service | rows | needles | scans |
|---|--:|--:|--:|--:|--:|
| queries | 267 | 180 | 191 | 138 | 40 |
| failed | 140 | 97 | 60 | 21 | 28 |

No checked answer was wrong. The bucket delivered only 1.4 Gbit/s, a sixth of what it did on one machine, so the network may have been the limit, and not the nodes.

## Day thirty

`stratum-past` runs `wide` with a month behind its real minutes: 1.1M data files in the catalog, and 570,000 parts of indexes and summaries,
which are a few real objects under many names. The month is counted, and searched for traces and ids. Other rows are asked of the real minutes only.
**It is too kind to filters within one service**, and to short ranges: [the journal](synthesised-past.md) says how it is made, and what it cannot show.

    target/release/stratum-past --past /tmp/past --benchmark wide --records 38M --span 20s --cores 6 \
        --duration 60s --timeout 30s --alone 0 --check-each 2 --settle-max 2m

It takes every flag of `bench`. The first run makes the past's objects, in four minutes and 6 GB. The figures in this section and the next two are
of commit cb06dce, on virtual machines of eight cores (AMD EPYC), of which the nodes had six.

**The whole crowd overloads the nodes, and every class misses its p99.** One run, with 200 people and 25,000 records a second. No checked answer was wrong.

| class | queries | failed | p50 ms | MB | GETs |
|---|--:|--:|--:|--:|--:|
| one term | 486 | 42 | 1,298 | 2.2 | 36 |
| one service | 240 | 16 | 394 | 2.6 | 43 |
| rows | 265 | 33 | 570 | 20 | 175 |
| needles | 199 | 39 | 882 | 16 | 151 |
| scans | 62 | 2 | 305 | 30 | 109 |

A query failed by running out of 30 s, or was refused for memory. The p95 of every service failed 16 times in 18, the newest rows with a word that
occurs nowhere 17 in 26, and those with an id 22 in 52. A trace search made 1,950 GETs. **One node reached 9.3 GB, with `--memory 8GiB`.**
In one run of e3a4c11, which counts the memory of a task's sums, the largest had 4.7 GB, and 110 of 1,557 everyday queries still failed.

| p50 and p99, ms | in that crowd | 200 people who ask only these two (`--kinds trace-old,errors-by-service`) | aim for the p99 |
|---|--:|--:|--:|
| a trace by id, 2 to 13 days old, looked for in all 30 | 380, 750 | 195, 394 | 500 |
| errors by service over 24 hours | 699, 1,604 | 58, 797 | 500 |

A node with an empty cache was ready in 5.2 and 4.3 s beside a leader, and in 8.3 and 8.2 s when none led. The aim is 5 s.
The compactor tries to merge about one in a hundred of the past's data files, and sets them aside when it finds them missing.

**Dashboards.** These were run on an hour of `dense`, not on the month: `--benchmark dense --preset dashboards --round true --records 42M --span 1h --cores 6 --duration 65s`.
In one run a panel had a p50 of 0.68 s and a **p99 of 8.2 s, against the aim of 2 s**. None failed.

**Ten times the rows.** Over a day of `dense`, a count of one term took 15 ms of CPU with 16M records, and 17 ms with 160M. The aim is at most double.
Each is the mean of 300, from `--engineers 1 --rate 0 --alone 300 --kinds overview,term-histogram,term-by-service,term-by-level`.

## Real logs

`stratum-lab corpus FILE...` stores each file as a service, first a tenth of it and then all, over the same hour. It counts words, phrases and codes
that it cuts from the lines, with no cache and bounds that fall anywhere, and checks each total against the lines. A search *reads no body* if, over
whole hours, it opens no data file. These are means of 300 searches:

| logs | lines | MB | GETs | MB, with `round` | read no body |
|---|--:|--:|--:|--:|--:|
| seven services of OpenStack | 307,220 | 0.80 | 12 | 0.51 | 33% |
| | 3,072,226 | 2.87 | 30 | 1.14 | 100% |
| TrainTicket and three collections of samples, `--span 10m` | 35,051 | 0.15 | 2 | 0.15 | 0% |
| | 350,522 | 0.88 | 6 | 0.75 | 100% |

The aim of 10 MB is met. **The aim that ten times the rows read at most twice the bytes is missed**: they read 3.6 and 5.8 times as much. The rows at a
window's edges grow with the rate, and the smallest store has no summaries at all. OpenStack's logs are those of [the journal](lifelike-benchmarks.md).

## Beside ClickHouse

`--system clickhouse` runs ClickHouse 26.9 on the same S3 stand-in, with the same crowd and checks. It has text indexes, two more copies of the spans and
seven rollup tables, all [made for these queries](clickhouse.md). The two took turns on one machine, each from a cold start with a cache of 2% of
its own store, and with no ingest. A cell has the lowest and the highest of the runs. No checked answer was wrong.

    stratum-lab bench --benchmark dense --records 160M --cores 6 --everyday --rate 0 --timeout 30s --keep FOLDER
    stratum-lab bench ... --system clickhouse --loose-percentiles

200 people for 60 s, three runs each. ClickHouse's six cores were full, and Stratum used 1.4 to 1.6:

| class | Stratum: p50 ms | p99 ms | failed | ClickHouse: p50 ms | p99 ms | failed |
|---|--:|--:|--:|--:|--:|--:|
| one term | 90–96 | 233–271 | 0 | 7,538–9,502 | endless | 16–23 |
| one service | 123–129 | 390–497 | 0 | 6,603–9,661 | endless | 3–6 |
| rows | 165–173 | 788–828 | 0 | 12,539–15,792 | endless | 14–17 |
| needles | 137–145 | 552–614 | 0 | 6,231–8,767 | endless | 3 |

That mostly measures a queue. So here is ClickHouse's best case: 50 people for 90 s, who ask only what its rollups have the columns for (`--foreseen`). This
machine was slower, and again there were three runs each:

| class | Stratum: p50 ms | p99 ms | failed | ClickHouse: p50 ms | p99 ms | failed |
|---|--:|--:|--:|--:|--:|--:|
| one term | 104–130 | 275–373 | 0 | 178–710 | 1,234–6,193 | 0 |
| one service | 137–169 | 456–725 | 0 | 174–998 | 1,353–6,726 | 0 |
| rows | 182–240 | 914–1,591 | 0 | 371–1,621 | 2,737–9,848 | 0 |
| needles | 122–183 | 602–913 | 0 | 140–633 | 13,207–endless | 0–3 |

Stratum is ahead on every class, with 0.6 to 0.8 cores against 2.5 to 3.3. The third pair of runs was the worst for both. **It is not ahead on every kind.** By the median
of the runs, ClickHouse is quicker for a word that occurs nowhere (p50 110 ms against 136, and p99 356 against 686) and for an old trace at the p50 (127 against 136).
New traces, an old trace's p99 and the slowest spans' p99 are about level. A kind's p99 here is the slowest of a few dozen. ClickHouse's time goes to phrases, and to ids
with common tokens, such as IP addresses.

ClickHouse stored 114.5 bytes a record, and took 38 µs of CPU to load and merge each. Stratum took 53.1 and 9.1. **Not measured:** both with warm caches as large as
their stores, where ClickHouse was ahead of commit 52141bb; both under ingest; and the tuned ClickHouse on `thin`.

## Results on `thin`

![The p99 of Stratum beside its baseline](benchmarks.svg)

`bench/chart.py` draws this from `bench/results.csv`. Three figures in a cell are three runs in order, and no run is left out.

In the next two sections a newer commit and an older one ran in turn, the older first, on a 32-core machine that ran nothing else (AMD EPYC, virtual).
The newer one's `stratum-lab` drove both.
`bench/loads.sh` loads 14 days of history, and runs three loads at once, each on two newly started nodes with eight cores of their own. It needs `jq` and `taskset`.

### What the groundwork and summaries cost here

Each pair of commits took turns on an idle machine of 32 cores, three runs each. A cell has the median, and the lowest and highest. No answer was wrong, and none failed.

    stratum-lab bench --binary PATH --records 20M --cores 8 --engineers 200 --everyday --duration 60s --settle-max 60s

| commit | worst everyday p99, ms | µs to load and compact a record | nodes' CPU in the crowd, s | of which queries | of which I/O threads |
|---|--:|--:|--:|--:|--:|
| 73163e0 | 433 (403–448) | 8.4 (8.1–9.0) | 66 (63–70) | 34 | 16 |
| 3a890f7: tagged formats, `ScanRequest`, ids of blocks, faster acks | 431 (422–447) | 9.4 (9.0–10.2) | 72 (70–74) | 35 | 21 |
| 52141bb | 500 (428–505) | 7.6 (7.5–8.5) | 64 (60–65) | 33 | 15 |
| ea33b0a: those, summaries and SQL workers | 449 (435–496) | 8.8 (8.5–9.3) | 78 (77–79) | 41 | 21 |

The p99 has not measurably changed. The groundwork was to cost at most 5% more CPU a record, and costs 12%, with whatever the 48 commits between add. In ea33b0a,
polling the workers' memory (`worker/monitor.rs`) took about 5% of the nodes' CPU.

The I/O threads were profiled later, side by side with 52141bb at 50,000 records a second and no queries, three times. The threads that decode and encode took 4 to 7% more, ids included. With the catalog's,
which have since been parted from them, it was **29 to 34% more**, or 0.07 cores. No one function accounts for that. It is spread over the kernel and HTTP, so it is probably the price of more, and earlier, flushes and commits:
the nodes send 75% more PUTs, those of merges included, and acks take half as long.

### At 200M records

    bench/loads.sh target/release/stratum /dev/shm/stratum-200M large    # the folder takes 24 GB

No query failed, and no checked answer was wrong or stale. Every answer was checked, except that the heavy users' runs had `--check-one-in 4`.
Commit a981c27 is "Do not let a deposed leader's clock expire its successor's snapshots". Commit b421509 is from before idle connections to the bucket were capped
and [searches were bounded](bad-input.md). It loaded the store, and every run began from a copy.

| load | p99, ms, of | aim | b421509 | a981c27 | |
|---|---|--:|--:|--:|---|
| 200 engineers, 125 s | the worst everyday kind | 1000 | 414, 435, 462 | **430, 430, 459** | met, on 1.2 to 1.3 cores |
| 200 dashboards, 125 s | the worst panel | 2000 | 1279, 3166, 1117 | **2969, 1592, 1520** | **missed once** |
| 16 heavy users, 60 s | the worst heavy kind | 5000 | 4839, 5857, 4492 | **5552, 5302, 4094** | **missed twice** |
| | a trace beside them | 1000 | 414, 358, 402 | **419, 376, 367** | met |
| | *seconds that the cores waited for their host* | | 1, 19, 3 | 23, 8, 3 | |

An earlier comparison had looked like a loss. It timed e1dc23f, from before that cap was raised (278e3d7):

| p99, ms | b421509 | e1dc23f |
|---|--:|--:|
| 200 engineers | 475, 471, 429 | 422, 436, 435 |
| 200 dashboards | 1779, 1161, 1817 | 1631, 2037, 2204 |
| 16 heavy users | 3645, 3722, 4281 | 4313, 4841, 5628 |
| a trace beside them | 407, 347, 345 | 379, 441, 387 |
| *seconds that the cores waited for their host* | 1, 1, 1 | 1, 1, 21 |

The same b421509 ranged from 1.1 to 3.2 s for the dashboards and from 3.6 to 5.9 s for the heavy users, and each commit's worst run had a busy host. So these runs show
neither a loss nor that raising the cap helped. **The dashboards may still be slower:** the p50 of their `latency` panel was 195, 168, 261, 180, 308 and 244 ms on b421509,
against 188, 352 and 341 on e1dc23f, and 693, 306 and 394 on a981c27. No cause was looked for.

The runs are short. An everyday kind's p99 rests on 280 queries or more, and a panel's on 1,000, of which a fifth are the dashboards' first, on cold nodes.
For a heavy kind it is the slowest of about 40. Acks had a p99 of 0.9 to 1.0 s. The store takes 38.5 bytes a record, and was written 3.3 times.

The engineers on a981c27, with caches of 2% of the store. A single figure is the median of the runs; GETs and MB are means for a query.

| kind | p50 ms | p99 ms | GETs | MB |
|---|--:|--:|--:|--:|
| trace-old | 118 | 273, 236, 254 | 7 | 1.4 |
| trace-new | 58 | 203, 194, 181 | 2 | 0.2 |
| trace-unknown | 25 | 173, 148, 139 | 1 | 0.0 |
| trace-logs | 184 | 317, 310, 345 | 26 | 1.5 |
| errors-by-service | 58 | 184, 204, 184 | 2 | 0.2 |
| newest-lines | 64 | 185, 181, 218 | 4 | 0.6 |
| histogram | 98 | 202, 217, 192 | 10 | 1.4 |
| word | 103 | 311, 306, 326 | 8 | 1.0 |
| id | 190 | 383, 369, 381 | 28 | 1.9 |
| lines-around | 74 | 199, 268, 225 | 5 | 1.3 |
| errors-by-facet | 69 | 158, 171, 164 | 6 | 0.1 |
| status-codes | 68 | 163, 170, 180 | 5 | 0.3 |
| trace-search | 238 | 430, 430, 459 | 30 | 9.8 |
| latency | 67 | 182, 172, 165 | 5 | 0.2 |
| (substring) | 91 | 446, 454, 425 | 10 | 2.4 |
| (regex) | 91 | 402, 433, 528 | 9 | 4.0 |
| (ad-hoc) | 103 | 213, 180, 195 | 19 | 0.5 |
| (join) | 271 | 641, 610, 632 | 65 | 27.6 |

### Against the baseline, at 20M records

The baseline, commit 1f0fa11, is from before indexes and rollups; Stratum is e1dc23f, "Count every wide row that a batch of a join can hold, not only the widest".
Every answer was checked, and none was wrong. Nine of the baseline's were stale.

    bench/loads.sh PATH/TO/baseline/stratum /dev/shm/baseline
    bench/loads.sh target/release/stratum /dev/shm/stratum

| load | | worst everyday p99, ms | failed | cores used, of 8 | ack p99, ms |
|---|---|--:|--:|--:|--:|
| ten users, no cache, 60 s | baseline | 1674, 1784, 1603 | 0 | 2.0, 1.9, 1.8 | 828, 868, 851 |
| | Stratum | **370, 470, 440** | 0 | 0.19, 0.17, 0.17 | 855, 846, 844 |
| 200 engineers, 90 s | baseline | inf | 80, 47, 76 of about 3,200 | 7.0, 6.8, 6.7 | 1125, 1030, 1083 |
| | Stratum | **422, 414, 419** | 0 | 1.05, 0.90, 0.99 | 874, 890, 896 |
| 200 dashboards, 70 s | baseline | inf | 469, 410, 491 of 5,400 | 5.0, 4.6, 4.5 | 1595, 1466, 1438 |
| | Stratum | **1778, 1954, 1663** | 0 | 2.5, 2.3, 2.3 | 925, 922, 916 |

The dashboards only just met their 2 s; on another day, commit 0d34a5a had 1013, 754 and 2002 ms. A p99 rests on about 200 queries for the engineers, 600 for the dashboards
and a few dozen for the ten users. The host was busy in the first run of each: the baseline's cores waited 77 s for it, and Stratum's 11 s.
The price of the speed is space: 43.7 bytes a record, against the baseline's 33.6.

GETs and MB are the ten users', as their answers claim them, and the median of the runs. S3 served Stratum 6,300 to 6,400 GETs where its answers
claimed 4,100 to 4,200; that count includes reads that no query made, for merges and to open new files ahead.

| kind | engineers' p99 ms, baseline | Stratum | GETs, baseline | Stratum | MB, baseline | Stratum |
|---|--:|--:|--:|--:|--:|--:|
| trace-old | 1938, 1024, 1475 | 248, 306, 273 | 267 | 9 | 10.7 | 1.5 |
| trace-new | 460, 345, 436 | 207, 203, 226 | 262 | 4 | 7.3 | 0.1 |
| trace-unknown | 467, 361, 403 | 164, 157, 150 | 258 | 3 | 7.3 | 0.1 |
| trace-logs | 2698, 1616, inf | 310, 355, 357 | 980 | 22 | 5.8 | 1.3 |
| errors-by-service | inf, inf, inf | 173, 149, 157 | 112 | 3 | 8.6 | 0.2 |
| newest-lines | 886, 564, 903 | 194, 181, 198 | 7 | 4 | 0.9 | 0.3 |
| histogram | inf, inf, inf | 165, 167, 176 | 7 | 6 | 0.3 | 0.3 |
| word | 1782, 1087, 1912 | 253, 297, 286 | 8 | 5 | 1.4 | 0.5 |
| id | 19556, 12245, 13069 | 337, 345, 371 | 533 | 21 | 329.7 | 1.0 |
| lines-around | inf, 578, inf | 208, 221, 192 | 6 | 5 | 1.1 | 0.5 |
| errors-by-facet | 679, 522, 449 | 160, 152, 158 | 8 | 2 | 0.6 | 0.1 |
| status-codes | inf, inf, inf | 173, 154, 150 | 8 | 4 | 0.4 | 0.3 |
| trace-search | inf, 1471, 2359 | 422, 414, 419 | 141 | 10 | 10.0 | 2.7 |
| latency | 515, 308, 363 | 163, 179, 172 | 7 | 5 | 0.3 | 0.1 |

### Measured only on earlier commits

On the busy Intel machine, once each unless more figures are given. No checked answer was wrong; in most runs `--check-one-in` spared some of the totals.
Runs on several machines are in [sizing.md](../docs/sizing.md).

| load | commit | aim | measured |
|---|---|---|---|
| `--records 200M --preset engineers --duration 390s`: about 1,000 queries of each everyday kind | b5c5480 | p99 1 s | 491 ms |
| `--records 200M --preset engineers --everyday --engineers N`, for under a minute | b5c5480 | where 1 s breaks | between 3,000 and 4,000: 460 ms at 1,500, 579 at 3,000, 1,404 at 4,000 |
| `--records 200M --preset failure`: the leader of four nodes killed | b5c5480 | none fails; p99 3 s | none failed; 466 and 478 ms in the minute after. An earlier build had two connections reset |
| the same with `--fault pause` | before b5c5480 | the same | none failed; 986 ms. Writes sent to the paused node waited 30 s |
| a 53 s scan on eight nodes of one core ([fan-out.md](fan-out.md)) | about c06860e | 6.5 times as fast | 7.5 times |
| `--preset ingest --records 1M --duration 45s --cores 6`, on the EPYC machine ([write-cost.md](write-cost.md)) | 31ad49c | 150,000 records a CPU-second; ack p99 1.5 s | **missed**: 119,000, 126,000, 118,000; 1.0 s |

`bench/scans.py /dev/shm/scans` times the scan itself: one node on one core, over 20M records in a bucket without latency, with no rollup, filter or
cached result to spare it a row. *Cold* is a new node's first query. *Warm* is the median of the next five, from the cache. Commit b5c5480:

| million rows a second | aim | warm | cold, where each aim is **missed** |
|---|--:|--:|--:|
| `body LIKE '%imeout after%'`, on 15.8M logs | 8 | 9.2, 8.2, 11.4 | 6.3, 6.2, 6.4 |
| `GROUP BY attributes['logger']`, which 83% of logs have | 50 | 81.7, 80.0, 92.0 | 21.8, 22.7, 26.1 |
| `GROUP BY attributes['http.response.status_code']`, which 49% of 4.2M spans have | 50 | 67.0, 70.6, 70.6 | 22.1, 19.5, 19.9 |

The script also has a new node of eight cores search 10,019 small files, at the bucket's usual latency. The aim is 20,000 reads in 2.5 s.
Commit 5ca3374, on the quiet machine, made 20,700 in 1.95, 1.83 and 1.82 s.

## What `thin` asks

| kind | query |
|---|---|
| `trace-old`, `trace-new`, `trace-unknown` | a trace by id, with no time range: from history, just acked, or never sent |
| `trace-logs` | a trace's log lines, with no time range |
| `errors-by-service` | error lines by service over 24 hours |
| `newest-lines`, `word` | a service's newest 100 lines; those that hold a word |
| `histogram` | its lines by time and level |
| `id` | the newest 100 lines with a payment id, user id, IP address or UUID in the body, an attribute or either; no time range |
| `lines-around` | 50 lines before and 50 after a line on its host: two queries at once, timed together |
| `errors-by-facet` | a service's top 20 hosts, pods or versions by errors |
| `status-codes` | its spans by route and status code, both attributes |
| `trace-search` | its newest 20 traces that failed, or were slow |
| `latency` | p50, p95 and p99 of each of its operations |
| `(substring)`, `(regex)` | the newest matches, or their count by host or service |
| `(ad-hoc)` | counts, sums and distinct counts by attribute |
| `(join)` | a service's error lines joined to the spans of their traces |

Kinds in brackets are heavy; the rest are everyday. An engineer asks each everyday kind four times as often as each heavy one,
and keeps heavy ones to one service. Heavy users sweep the whole company over one to three days. Services are drawn by their
traffic. Windows are 15 minutes, an hour or a day, unaligned; 60% end now, and a dashboard's always do.
The SQL is in `crates/lab/src/bench/stratum.rs`.
