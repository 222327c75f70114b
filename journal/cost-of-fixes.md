# What the bug fixes cost

Two tables have every cost in speed, space and availability, and each format and reply that changed: one [since commit c796b1d](#every-cost-and-change-since-c796b1d), and one [up to it](#every-cost-and-change). The measurements come before each. [The fixes since 040acfe7](#the-fixes-since-040acfe7) are timed at the end, and [again up to 746b3c5d](#up-to-746b3c5d). So are [those from 46e06746 to 9eff9212](#from-46e06746-to-9eff9212), and [all from 040acfe7 to 1e7b3567](#from-040acfe7-to-1e7b3567).

Commit 5ad1ec0 has nearly all the fixes of [the bugs](bugs/) that were found since e3ae1b8. **They make writes dearer, and queries a little slower.** A live record takes 24% more CPU, the median ack is
about a quarter later, and the nodes send a quarter to a third more PUTs. The median everyday query takes 30 to 40 ms longer. `stratum ingest` takes 85% longer. No checked answer was wrong, and none was stale.
On one shared core, the peak rate is a third lower, and [the rate under overload](bugs/N-acks-fall-under-overload.md) about half. The commits from there to 646a48f were not timed. [The fixes since](#the-fixes-since-646a48f) cost little more, and so do [those since 3207f60](#the-fixes-since-3207f60).

Commit ddcfe70, with only the first fixes, was measured in the same way. Its CPU for a record (+21%), its PUTs and its bill were about the same, its median acks 20 ms sooner, and its median queries as fast as e3ae1b8's.
Its `stratum ingest` took 136% longer, on a different file, and its node of 1 GiB failed 4 to 17 scans.

## How it was measured

The two commits took turns, the older first, three runs each, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. Both were built with
`cargo build --release --locked -p stratum -p stratum-lab`, and 5ad1ec0's `stratum-lab` drove both, with `--binary`. Each commit loaded its own stores.
A run is these four at once, each on cores of its own:

    taskset -c 0-9 stratum-lab bench --preset ingest --records 5M --span 1h --rate 250k --cores 6 \
        --duration 60s --settle-max 25s
    taskset -c 10-19 stratum-lab bench --benchmark dense --records 10.5M --span 15m --cores 6 \
        --duration 60s --timeout 30s --alone 0 --check-each 3 --settle-max 25s
    taskset -c 20-27 stratum-lab bench --benchmark wide --records 3M --span 20s --nodes 1 --memory 1GiB --cores 5 \
        --duration 60s --timeout 30s --alone 0 --check-each 2 --settle-max 25s
    taskset -c 28-31 stratum-lab acks --warm-up 15s --duration 60s

Before `acks`, those last four cores ran `stratum serve --memory 8GiB` on an empty folder, and `stratum ingest app.log` into it. The file has a million JSON lines, each
with a time, a level, a short message and a user.

## Results

A cell has the median, and the lowest and highest. A change is given only where the new median lies outside the old range. It is bold where the two ranges do not overlap either.
With three runs the ranges are narrow, so a change of a few percent says little. "History" is what was loaded and compacted before the timed minute.

| | e3ae1b8 | 5ad1ec0 | change |
|---|--:|--:|--:|
| **Ingest, 250,000 records/s** | | | |
| µs of CPU a live record, with compaction | 13.2 (13.1–13.8) | 16.3 (15.3–17.0) | **+24%** |
| ack p50, ms | 439 (433–443) | 535 (518–543) | **+22%** |
| ack p99, ms | 836 (821–894) | 953 (936–1,053) | **+14%** |
| PUTs | 2,202 (2,188–2,234) | 2,971 (2,950–3,034) | **+35%** |
| times written | 4.76 (4.74–4.99) | 5.36 (5.14–5.41) | **+13%** |
| largest node, MB | 1,526 (1,463–1,576) | 2,041 (1,632–2,362) | **+34%** |
| history: bytes a record | 64.2 (63.0–64.4) | 54.8 (54.8–63.1) | −15% |
| history: µs of CPU a record | 12.5 (12.2–14.9) | 13.5 (12.8–14.8) |  |
| **`dense`, 200 people, 25,000 records/s** | | | |
| one term: p50, ms | 144 (139–144) | 179 (177–182) | **+24%** |
| one term: p99, ms | 319 (308–322) | 351 (326–355) | **+10%** |
| one service: p50, ms | 142 (137–147) | 180 (179–182) | **+27%** |
| one service: p99, ms | 697 (623–715) | 742 (631–770) | +6% |
| rows: p50, ms | 253 (234–256) | 285 (280–287) | **+13%** |
| rows: p99, ms | 715 (694–760) | 766 (726–853) | +7% |
| needles: p50, ms | 160 (155–164) | 202 (199–208) | **+26%** |
| needles: p99, ms | 548 (500–570) | 598 (594–638) | **+9%** |
| scans: p50, ms | 303 | 303 |  |
| scans: p99, ms | 311 (309–313) | 309 (308–315) |  |
| failed, of about 2,250 | 0 | 0 |  |
| ack p50, ms | 272 (270–272) | 339 (328–346) | **+25%** |
| ack p99, ms | 574 (520–587) | 770 (685–772) | **+34%** |
| PUTs | 1,774 (1,771–1,816) | 2,205 (2,203–2,222) | **+24%** |
| times written | 3.71 (3.64–3.74) | 3.89 (3.86–3.92) | **+5%** |
| nodes' cores in use | 3.37 (3.20–3.45) | 3.37 (3.16–3.64) |  |
| largest node, MB | 902 (839–1,020) | 1,189 (999–1,221) | +32% |
| history: bytes a record | 50.6 (50.5–50.6) | 50.6 |  |
| history: µs of CPU a record | 9.0 (9.0–10.4) | 10.4 (10.1–11.3) |  |
| **`wide`, one node of 1 GiB, 200 people, 25,000 records/s** | | | |
| everyday queries asked | 1,165 (1,134–1,563) | 1,223 (1,133–1,273) |  |
| everyday queries failed | 3 (2–6) | 2 |  |
| scans failed, of 55 to 81 | 1 (0–5) | 1 (0–9) |  |
| one term: p50, ms | 7,045 (2,925–7,399) | 6,831 (5,614–7,789) |  |
| one term: p99, ms | 22,758 (8,301–23,639) | 20,211 (13,330–20,220) |  |
| one service: p99, ms | 10,287 (7,114–10,839) | 10,609 (8,104–11,398) |  |
| needles: p50, ms | 5,281 (2,654–5,567) | 759 (518–963) | **−86%** |
| needles: p99, ms | 17,066 (9,388–17,150) | 16,489 (14,151–17,754) |  |
| times written | 5.9 (4.8–6.7) | 5.2 (4.7–6.1) |  |
| backlog at the start | 166 (151–188) | 171 (160–181) |  |
| backlog at the end | 476 (270–478) | 510 (500–574) | **+7%** |
| files at the end | 589 (518–619) | 741 (625–745) | **+26%** |
| largest node, MB | 741 (730–1,001) | 744 (737–745) |  |
| history: µs of CPU a record | 15.5 (14.8–16.5) | 17.5 (17.3–18.2) | **+13%** |
| **`acks`, 10 requests/s** | | | |
| ack p50, ms | 227 (222–230) | 287 (286–299) | **+26%** |
| ack p99, ms | 485 (484–491) | 589 (561–629) | **+21%** |
| dollars a month for requests | 314 (303–321) | 403 (400–406) | **+28%** |
| **`stratum ingest`, a million lines** | | | |
| seconds | 3.8 (3.7–3.8) | 6.9 (6.8–7.1) | **+85%** |
| the command's own CPU, s | 3.7 (3.6–3.8) | 8.4 (8.3–8.5) | **+128%** |

## What the figures say

No run was profiled, and no fix was timed alone. The causes named here are what the fixes are known to add.

- **Requests to the bucket.** Each version of the catalog now has a second copy ([L09](bugs/fixed/L09-lost-last-commit.md)), as have the ids of records ([E09](bugs/fixed/E09-ids-lost.md)). A commit
  waits for the slowest of two PUTs, a GET ([L08](bugs/fixed/L08-a-suspended-leader.md)) and a HEAD, and before those for [a HEAD of a peer's upload](bugs/N-endpoint-pointed-at-a-copy.md). In `acks`, the copies add about $90 a month, the HEADs $12 and the reads of the lease $6, while fewer writes of the catalog save $20.
  With $16 for storage, a store of 100 GB a day now costs about $420 a month, and **misses [its aim of $400](acks.md)**. It cost about $330.
- **Queries** wait for [a read of the lease](bugs/N-a-frozen-leader-confirms-an-old-snapshot.md), unless they name their snapshot. That one GET fits the 30 to 40 ms that every everyday class lost. Their p99s are 6 to 10% longer, and the nodes use no more cores.
- **`stratum ingest`** now gives each line of a named file an id ([E03](bugs/fixed/E03-ingest-doubles-files.md)). It loads 145,000 lines a second, where it loaded 265,000, and the command's own CPU is the limit.
- **Memory.** The largest node is 500 MB larger under ingest and 300 MB on `dense`, of the 8 GiB that it may take, and varies much from run to run. The node of 1 GiB stayed under 750 MB, where e3ae1b8's once took 1,001.
- **The node of 1 GiB is overloaded on both commits, about equally**: most waits are seconds. Needles are the exception, [now that traces by id do not queue behind searches](bugs/fixed/N-small-node-answers-fewer.md).
  Every scan that failed, on either commit, had shown nothing in 10 s. The everyday queries that failed ran out of time, but for one that e3ae1b8 refused with a 429.
- **Its compactor is further behind, and does not rewrite more.** A quarter more files are left at the end. "Times written" is bytes uploaded over the store's growth. It is unsteady when the history is still being compacted, as here, since that uploads bytes while it shrinks the store.
- **Space.** The benchmark counts the files that the catalog lists, and not the ids of records, which add [about 42 bytes a record](record-ids.md#what-it-costs) with their filters (computed). Without them a record of `dense` takes the same 50.6 bytes. The 15% less under ingest, in two runs of three, is unexplained, and should not be counted as a gain: the stores were small and minutes old.

Larger stores, longer runs, dashboards and failovers were not timed.

## The fixes since 646a48f

646a48f was timed against the fixes up to [the naming of files by their last commit](bugs/fixed/N-file-names-lag-behind-commits.md). These resolve the names of every SQL statement, and change the search parser,
a check in indexing and the leader's intake of commits. They also read a clock for each request. **CPU a record, PUTs and the latency of queries are about the same. Acks may be a little later.**
On `dense` and in `acks`, the median ack is 10 to 12 ms later and the p99 7 to 14% longer. Under ingest and on `thin` they are no later. The cause was not looked for. In the runs of `bench`, no checked answer was wrong or stale, and no query failed.

The method is the one above, three runs each, with the newer `stratum-lab`. The runs are shorter and the stores smaller, so the two tables cannot be compared. The node of 1 GiB and `stratum ingest` were not timed.

    taskset -c 0-9 stratum-lab bench --preset ingest --records 3M --span 1h --rate 250k --cores 6 \
        --duration 50s --settle-max 12s
    taskset -c 10-19 stratum-lab bench --benchmark dense --records 5M --span 7m --rate 25k --cores 6 \
        --duration 50s --timeout 15s --alone 0 --check-each 2 --settle-max 12s
    taskset -c 20-27 stratum-lab bench --records 2M --span 1h --everyday --dashboards 0 --rate 25k --cores 5 \
        --duration 50s --timeout 15s --check-each 2 --settle-max 12s
    taskset -c 28-31 stratum-lab acks --warm-up 15s --duration 50s

| | 646a48f | with the fixes | change |
|---|--:|--:|--:|
| **Ingest, 250,000 records/s** | | | |
| µs of CPU a live record, with compaction | 15.0 (14.6–15.8) | 14.6 (14.6–14.9) |  |
| ack p50, ms | 531 (521–531) | 524 (520–527) |  |
| ack p99, ms | 947 (929–951) | 919 (901–951) | −3% |
| PUTs | 2,515 (2,459–2,543) | 2,487 (2,486–2,535) |  |
| largest node, MB | 1,542 (1,458–1,853) | 1,730 (1,724–1,772) |  |
| **Searches: `dense`, 200 people, 25,000 records/s** | | | |
| one term: p50, ms | 195 (194–198) | 196 (190–198) |  |
| one term: p99, ms | 465 (406–505) | 447 (417–520) |  |
| one service: p50, ms | 185 (182–191) | 190 (186–197) |  |
| one service: p99, ms | 396 (384–467) | 440 (418–510) |  |
| rows: p50, ms | 274 (273–282) | 276 (265–276) |  |
| rows: p99, ms | 580 (579–707) | 611 (571–619) |  |
| needles: p50, ms | 199 (192–202) | 202 (188–204) |  |
| needles: p99, ms | 577 (542–619) | 545 (510–598) |  |
| ack p50, ms | 333 (331–336) | 345 (337–346) | **+4%** |
| ack p99, ms | 648 (646–657) | 694 (690–775) | **+7%** |
| PUTs | 1,873 (1,849–1,876) | 1,815 (1,807–1,888) | −3% |
| nodes' cores in use | 3.05 (2.98–3.08) | 2.99 (2.73–3.05) |  |
| **SQL: `thin`, 200 people, 25,000 records/s** | | | |
| errors by service: p50, ms | 104 (101–107) | 103 (100–109) |  |
| newest lines: p50, ms | 127 (127–129) | 125 (121–127) | −2% |
| histogram: p50, ms | 137 (130–138) | 139 (133–147) | +1% |
| word: p50, ms | 152 (152–163) | 163 (154–163) |  |
| id: p50, ms | 224 (215–228) | 217 (217–227) |  |
| lines around: p50, ms | 161 (158–161) | 168 (160–169) | +4% |
| p99 of the slowest kind in SQL, ms | 440 (410–444) | 425 (416–427) |  |
| ack p50, ms | 540 (521–546) | 538 (524–544) |  |
| ack p99, ms | 904 (815–929) | 904 (902–961) |  |
| PUTs | 1,942 (1,921–1,984) | 1,916 (1,894–1,919) | **−1%** |
| nodes' cores in use | 1.17 (1.14–1.18) | 1.15 (1.13–1.18) |  |
| **`acks`, 10 requests/s** | | | |
| ack p50, ms | 289 (273–296) | 299 (299–301) | **+3%** |
| ack p99, ms | 601 (562–620) | 683 (557–691) | +14% |
| dollars a month for requests | 398 (392–418) | 411 (407–411) |  |

The median of each of `thin`'s eight other kinds is within 4 ms of 646a48f's, or lower. In the first run of 646a48f, the virtual machine's cores waited 20 s in all for the host's, and in the others under 7 s. That run has the highest CPU a record.

## The fixes since 3207f60

3207f60 was timed against 29e5fc8. The fixes between them change [the allocator's settings](bugs/N-the-leader-grows-in-a-soak.md) and the search parser, [check the order of each block of logs](bugs/N-a-reordered-retry-is-doubled.md),
and [send retries to the leader](bugs/fixed/N-an-ingester-remembers-an-undone-request.md). **CPU a record, PUTs and median acks are the same, and so are queries on nodes of 8 GiB, to within 11 ms at the median.** The p99 of acks is 5 to 6% longer in three benchmarks, and 3 to 7% shorter in two.
No checked answer was wrong or stale, and queries failed only on the node of 1 GiB.

**That node is overloaded on both commits, and uses no more CPU.** Its queries' medians are lower and their p99s 14 to 22% longer. But runs of one commit differ up to sixfold, and all the ranges overlap, so neither a gain nor a cost is shown.

The method is the one above, three runs each, with the newer `stratum-lab`. Five benchmarks shared the cores in place of four. Later commits, the peak rate of writes and `stratum ingest` were not timed. No benchmark set out to send retries or blocks that are out of order.

    taskset -c 0-8 stratum-lab bench --preset ingest --records 3M --span 1h --rate 250k --cores 6 \
        --duration 50s --settle-max 12s
    taskset -c 9-17 stratum-lab bench --benchmark dense --records 5M --span 7m --rate 25k --cores 6 \
        --duration 50s --timeout 15s --alone 0 --check-each 2 --settle-max 12s
    taskset -c 18-24 stratum-lab bench --benchmark wide --records 2M --span 14s --rate 25k --nodes 1 --memory 1GiB --cores 5 \
        --duration 50s --timeout 15s --alone 0 --check-each 2 --settle-max 12s
    taskset -c 25-29 stratum-lab bench --records 2M --span 1h --everyday --dashboards 0 --rate 25k --cores 4 \
        --duration 50s --timeout 15s --check-each 2 --settle-max 12s
    taskset -c 30-31 stratum-lab acks --warm-up 15s --duration 50s

| | 3207f60 | with the fixes | change |
|---|--:|--:|--:|
| **Ingest, 250,000 records/s** | | | |
| µs of CPU a live record, with compaction | 15.6 (15.0–15.9) | 15.2 (15.0–15.9) |  |
| ack p50, ms | 527 (519–529) | 529 (516–537) |  |
| ack p99, ms | 938 (938–970) | 997 (928–1,022) | +6% |
| PUTs | 2,525 (2,504–2,549) | 2,517 (2,492–2,517) |  |
| largest node, MB | 1,649 (1,549–1,793) | 1,555 (1,332–1,751) |  |
| history: µs of CPU a record | 11.4 (10.9–13.3) | 10.6 (10.5–11.7) | −7% |
| **Searches: `dense`, 200 people, 25,000 records/s** | | | |
| one term: p50, ms | 200 (198–201) | 197 (193–200) | −2% |
| one term: p99, ms | 434 (422–444) | 434 (420–499) |  |
| one service: p50, ms | 185 (184–187) | 186 (184–191) |  |
| one service: p99, ms | 467 (466–471) | 469 (459–472) |  |
| rows: p50, ms | 273 (268–276) | 268 (268–286) |  |
| rows: p99, ms | 600 (585–623) | 637 (582–652) | +6% |
| needles: p50, ms | 191 (189–205) | 202 (201–209) |  |
| needles: p99, ms | 588 (576–594) | 557 (541–630) | −5% |
| ack p50, ms | 335 (334–341) | 333 (326–334) | −1% |
| ack p99, ms | 636 (630–678) | 676 (675–717) |  |
| nodes' cores in use | 3.02 (2.98–3.09) | 3.05 (2.91–3.16) |  |
| largest node, MB | 738 (671–780) | 695 (686–729) |  |
| **`wide`, one node of 1 GiB, 200 people, 25,000 records/s** | | | |
| queries of the next three classes asked | 974 (944–1,420) | 1,063 (992–1,235) |  |
| one term: p50, ms | 4,967 (1,288–5,333) | 2,330 (1,214–4,540) |  |
| one term: p99, ms | 11,244 (4,074–13,643) | 12,874 (11,369–13,686) |  |
| one service: p50, ms | 3,242 (979–3,683) | 868 (501–3,058) | −73% |
| one service: p99, ms | 7,495 (3,925–8,575) | 8,628 (7,459–9,556) | +15% |
| rows: p50, ms | 2,545 (838–3,283) | 678 (572–2,248) | −73% |
| rows: p99, ms | 10,512 (7,633–12,635) | 12,829 (12,109–13,408) | +22% |
| queries of any class failed | 4 (0–8) | 2 (0–6) |  |
| ack p50, ms | 316 (310–322) | 312 (311–319) |  |
| ack p99, ms | 608 (600–626) | 639 (601–665) | +5% |
| node's cores in use | 4.08 (3.96–4.15) | 4.05 (3.94–4.07) |  |
| largest node, MB | 718 (657–737) | 656 (648–728) | −9% |
| history: µs of CPU a record | 15.1 (14.7–17.1) | 14.8 (13.8–15.5) |  |
| **SQL: `thin`, 200 people, 25,000 records/s** | | | |
| errors by service: p50, ms | 104 (100–105) | 112 (105–114) | +8% |
| newest lines: p50, ms | 126 (125–136) | 123 (116–135) | −2% |
| histogram: p50, ms | 132 (124–144) | 136 (135–138) |  |
| word: p50, ms | 161 (146–172) | 158 (153–162) |  |
| id: p50, ms | 218 (217–229) | 228 (221–228) |  |
| lines around: p50, ms | 172 (167–176) | 164 (154–166) | **−5%** |
| ack p50, ms | 531 (518–536) | 533 (527–539) |  |
| ack p99, ms | 938 (875–951) | 870 (862–886) | −7% |
| nodes' cores in use | 1.16 (1.16–1.25) | 1.20 (1.13–1.21) |  |
| largest node, MB | 606 (527–633) | 506 (497–552) | −17% |
| **`acks`, 10 requests/s** | | | |
| ack p50, ms | 296 (295–307) | 300 (289–309) |  |
| ack p99, ms | 620 (559–667) | 602 (587–639) |  |
| dollars a month for requests | 404 (403–406) | 404 (402–414) |  |

The median of each of `thin`'s eight other kinds is within 4 ms of 3207f60's, or lower. The latencies of `wide`'s needles and scans were not kept in three runs of the six, and are left out.
In those three, every query that failed had run out of its 15 s. Why the two others failed was not kept.

## Every cost and change

These are of the fixes up to c796b1d. Each bug's file has the rest.

| what changed | bugs |
|---|---|
| **Speed, space and money,** of 5ad1ec0 against e3ae1b8, as [measured above](#results) | |
| A live record takes 24% more CPU. On one shared core the peak rate is a third lower, and the rate under overload about half | mostly [the ids of records](record-ids.md), [overload](bugs/N-acks-fall-under-overload.md) |
| The median ack is about a quarter later. The fixes since 646a48f add up to 12 ms | L08, L09 |
| The median everyday query takes 30 to 40 ms longer, and its p99 6 to 10% | [frozen leaders](bugs/N-a-frozen-leader-confirms-an-old-snapshot.md) |
| `stratum ingest` takes 85% longer | E03 |
| The nodes send a quarter to a third more PUTs. A store of 100 GB a day costs about $420 a month, where it cost $330 | L09, E09 |
| Ids add about 42 stored bytes a record (computed), which is as much again as the data. At 35 TB a day they are [45% of the bill](../docs/sizing.md#a-month-projected) | [the ids of records](record-ids.md#what-it-costs) |
| The largest node holds 300 to 500 MB more. The compactor of an overloaded node of 1 GiB leaves a quarter more files | [small nodes](bugs/fixed/N-small-node-answers-fewer.md) |
| **Formats, replies and availability** | |
| **There is no rolling upgrade from e3ae1b8, and no way back.** The calls to the catalog and the segments of ids have new versions. A store that e3ae1b8 wrote is read as it is | L01, E11 |
| After that upgrade, searches for words and ids scan older data until its indexes and summaries are derived again | W14 |
| The bucket has `commits/`, `spare/` and `id-copies/`, and after a recovery `damaged/` and a new path under `catalog/`. Entries, footers and lineages gain fields | L03, L07, L09, L20, E09, M01 |
| `partial_success` counts repeats that chance could explain, and names a field that was skipped. An export with such a field and no record is a 400 | E01, L06 |
| An export gets a 413 if it needs over 1.1M ids, over 10 s to decode, or far more memory to encode than its rows take | E10, M04, M01 |
| A write gets a 503 after 8 s without a leader, or 17 s without a commit. `Retry-After` is 2 s | P05, P08 |
| A query that would spill over half of the free disk gets a 429. On 62a37f9 and 646a48f that was a 400 | U06, [spills](bugs/fixed/N-no-room-to-spill-is-final.md) |
| A page can be shorter than its `limit`. A cursor from e3ae1b8 may be refused. A query that could never fit is a 400 | M02, M08, W04 |
| SQL has PostgreSQL's zones, casts, names of columns and regular expressions. A few rare forms are refused by name | W03, W07, W09 |
| `stratum recover` refuses where it is in doubt, unless given `--keep-all` | L03, L07 |
| Uploads that were never committed get a marker under `unlisted/`, and replaced files are deleted only after a listing of the bucket. While there are markers, each sweep also writes the names of the live files | [N](bugs/N-an-upload-outlives-its-retry.md) |
| `stratum ingest` gives each line a uid, and does not recognise files that e3ae1b8 loaded | E03 |
| A leader whose lease has lapsed does nothing until it has read it again. Of two nodes that cannot reach each other, one takes no writes | L08, U10 |
| **Since 62a37f9** | |
| **62a37f9 cannot lead a store once its segments of ids are in lists,** and says to upgrade. Each new segment has a Bloom filter. Commits are refused while merges of ids are 256 segments behind | [lists](bugs/fixed/N-the-list-of-id-segments-grows.md), [filters](bugs/N-random-uids-without-a-time.md) |
| The protocol has a new change, `Withdraw`. Under an older leader, a flush that needs it ends in a 503 for its whole batch | [refused writes](bugs/fixed/N-a-refused-write-is-committed-later.md) |
| Heartbeats, leases, lineages and the copies in `commits/` gain fields, and the bucket a folder that marks uploads that were never committed. 62a37f9 skips them | [P09](bugs/fixed/P09-widened-limits.md), [copies](bugs/fixed/N-a-flush-lost-with-the-commits.md), [marks](bugs/N-an-upload-outlives-its-retry.md) |
| On S3, a fresh query waits for a read of the lease, and so does a flush with logs that state no time. Queries share those reads: at most $85 a month (computed). With round trips of over 2 s, answers are stale, and later refused | [queries](bugs/N-a-frozen-leader-confirms-an-old-snapshot.md), [flushes](bugs/fixed/N-a-frozen-node-stamps-logs-early.md), P09 |
| The leader makes a HEAD for each upload of a peer, and one for each version of the catalog. While the former fail, only its own writes are acknowledged | [copies of a bucket](bugs/N-endpoint-pointed-at-a-copy.md) |
| No file is deleted while ids cannot be archived, or while listings fail | [ids](bugs/fixed/N-ids-are-lost-with-the-checkpoints.md), [marks](bugs/N-an-upload-outlives-its-retry.md) |
| An ingester that gives up an upload with requests that have no id writes a marker under `unlisted/`. A recovery writes one for each data file that it leaves out. `unlisted/live` begins with a version, so 646a48f ignores it | [refused](bugs/N-recover-keeps-a-refused-upload.md), [marks](bugs/N-an-upload-outlives-its-retry.md) |
| A recovery does without a checkpoint from before an earlier recovery. Its copy under `commits/` has one more field | [old checkpoints](bugs/fixed/N-an-old-checkpoint-hides-a-recovered-file.md) |
| To recover a store that e3ae1b8 wrote last takes `--keep-all`, and exits with 3. A recovery without current `commits/` can take much longer | [commits](bugs/fixed/N-a-flush-lost-with-the-commits.md), [U03](bugs/fixed/U03-recover-memory-and-snapshot.md) |
| Decoding and encoding run at niceness 5, so other programs outrank them. While a node refuses most writes, an ack is up to half a second later | [overload](bugs/N-acks-fall-under-overload.md) |
| A large query waits and runs again in place of a quick 429, and so more of them end in a 504. A search for a slow pattern gets a 429 while 256 others run | [large queries](bugs/fixed/N-large-queries-are-refused.md), M05 |
| A few more rare forms of SQL are refused by name, and subqueries with `random()` are not shuffled | [bare keys](bugs/fixed/N-a-bare-key-is-misread.md), [subqueries](bugs/fixed/N-equal-outer-rows-share-a-subquery.md) |
| A subquery in `FROM` is planned more than once, and a chain of 200 `WITH` queries takes 3.8 s where it took 0.7 (one run each). A statement that fails is planned three times, and up to 16 more if the third succeeds. `*` puts the keys of `USING` first, and `(SELECT ... LIMIT n) ORDER BY x` sorts before it limits | [bare keys](bugs/fixed/N-a-bare-key-is-misread.md), [sort keys](bugs/fixed/N-a-sort-key-takes-an-output-for-an-input.md) |
| Operations say whether they are a first attempt, in calls and in `commits/`. Earlier releases skip that | [refusals](bugs/fixed/N-refused-commits-on-a-very-slow-bucket.md) |
| The leader takes in one call at a time whose ids fill over a third of its room for them: 700,000 ids on the smallest. Another is told to come back | [U11](bugs/U11-floods-and-unfinished-bodies.md) |
| A block of logs that has certain times and is not in order of time is sorted by its ingester, and has one more id. That counts towards a request's 1.1 million. A flushed file's lineage gains two fields, which earlier releases skip | [reordered retries](bugs/N-a-reordered-retry-is-doubled.md) |
| Threads share the allocator's pages, and a node near `--memory` gives back scraps sooner, which took 5,000 page faults a second in a soak. No more CPU showed there, or [at 250,000 records a second](#the-fixes-since-3207f60). The peak rate of writes was not measured | [soak](bugs/N-the-leader-grows-in-a-soak.md) |
| A block that comes after its pieces may have a few more lines doubled, if two neighbours occur again on the other side of a cut. A flushed file's lineage gains a field, which earlier releases skip | [equal lines](bugs/N-one-stored-line-cancels-two.md) |
| The OpenAPI description needs a key, if the node has any | [OpenAPI](bugs/fixed/N-the-description-needs-no-key.md) |
| `stratum retention` exits with 2 to 5, as other commands do, in place of 1 | [exit codes](bugs/fixed/N-retention-exits-with-1.md) |
| `stratum ingest` keeps notes in `~/.local/state/stratum`. A file that is edited within its first 256 lines counts as new | [equal openings](bugs/N-equal-openings-of-a-file.md) |
| With `deploy/collector.yaml`, the Collector takes 32 to 39 µs of CPU for a line, where it took 17 to 19, and needs `HOSTNAME` | [rereads](bugs/fixed/N-a-line-that-the-collector-reads-again.md), [retries](bugs/N-a-retry-to-the-collector-is-doubled.md) |
| With `deploy/collector.yaml`, lines whose times are in whole seconds are doubled again if a killed Collector reads them twice. That ends a loss. A dated line takes 26 µs of CPU, where 646a48f's file took 37 (one run each) | [rereads](bugs/fixed/N-a-line-that-the-collector-reads-again.md) |
| The notes of `stratum ingest` gain fields, and it reads older ones. A file of under 16 different lines without times is stored again if it is touched, or copied without its time. A file without times is read twice, and counts as new if it is edited | [equal openings](bugs/N-equal-openings-of-a-file.md) |
| `stratum ingest` waits up to 2 s for a file that ends within a line, and may leave that line to a run an hour later | [half lines](bugs/N-a-half-written-line-is-doubled.md) |
| With `deploy/collector.yaml`, the Collector takes 5.6% of a core to watch 100 idle files, where it took 2.7%. It reads a half-made copy that matches `include` from its start, and keeps up to 8,192 files open | [fingerprints](bugs/fixed/N-the-collector-takes-two-files-for-one.md) |
| `stratum ingest` stores again an older, shorter copy of a file without times, if that file was loaded first and is gone. Its notes gain the field `starts` | [equal openings](bugs/N-equal-openings-of-a-file.md) |
| Where merges shared an input, `recover --keep-all` writes their outputs again, and keeps the inputs. It may double rows of a lost file that three recoveries have cut | [merges](bugs/N-keep-all-doubles-records.md) |
| `stratum ingest` makes a query for each request with lines whose zone an older build would have misread, unless they are over a day newer than its first load of that name. It waits 20 s once if they fail. Its notes gain the file `first-load` | [zones](bugs/fixed/N-ingest-ignores-a-stated-zone.md) |
| If it cannot query, or the line has its own uid, `stratum ingest` stores a line again, with the right time, if an older build misread its zone and left no notes. With 646a48f's notes, such lines keep their wrong times, as do those of 10 minutes more | [zones](bugs/fixed/N-ingest-ignores-a-stated-zone.md) |
| A search that looks like a pasted line, or has spaces round a comparison, also reads the text. `to_timestamp` of a float keeps microseconds. An unknown name of an enum in OTLP/JSON is named in `partial_success` | [pasted lines](bugs/fixed/N-a-pasted-line-misses-itself.md), [floats](bugs/fixed/N-a-floats-last-bit-shows.md), [enums](bugs/fixed/N-an-unknown-enum-name-is-dropped.md) |
| A request with a record that is too old waits for a read of the lease, and gets a 503 without a leader. So does `GET /api/v1/retention`. A search for a trace's id without `from` waits for one more such read | [old retention](bugs/fixed/N-rejected-by-an-old-retention.md) |
| If the bucket's clock and the leader's were both ahead for a whole grace, a node whose own is too rejects records by that time until both are set right, not just the bucket's. The heartbeat gains a field | [clock behind](bugs/fixed/N-too-old-while-the-clock-is-behind.md) |
| Every stale answer waits up to 0.5 s for the date, from the bucket or, by a new request, from peers. A follower that holds the files makes a GET every 45 s | [frozen nodes](bugs/N-a-frozen-leader-confirms-an-old-snapshot.md) |
| The calls for one statement over Flight SQL share one deadline. Handles and tickets end in a comment that carries it | [Flight](bugs/fixed/N-flight-has-a-deadline-for-each-call.md) |
| While the bucket's clock and an ingester's are both behind, a request with a record that is beyond the retention by no more than that gets a 503 | [a leader that stays ahead](bugs/fixed/N-a-leader-that-stays-ahead-rejects-records.md) |
| If a store was off or is new, and its leader's clock is behind, expired records are dropped later, and a request with a record just beyond the retention gets a 503, until that clock is set. The heartbeat gains a field | [one clock](bugs/fixed/N-a-clock-that-is-wrong-for-two-graces.md) |
| `INTERVAL '1.5' HOUR`, with a fraction, is refused | [quoted values](bugs/fixed/N-sql-misreads-quoted-values.md) |
| A tail makes one more scan after the last of several pages | [paged tails](bugs/fixed/N-a-paged-tail-seems-caught-up.md) |
| A catalog that lacks only its last commit is refused, and not mended, as soon as a later upload of that node exists. It used to be only from the next heartbeat on. After a backup of all but `data/` that lacks several commits, `stratum recover` asks for `--keep-all` | [file names](bugs/fixed/N-file-names-lag-behind-commits.md) |
| `CHAR(n)` is padded in answers. A few uses of it that were answered, some of them rightly, are refused by name | [padding](bugs/N-char-is-not-padded.md) |
| Each `UNION`, `EXCEPT`, `INTERSECT` and first term of a recursion is planned once more, to learn its types | [set operations](bugs/fixed/N-except-keeps-the-left-type.md) |
| The lease and the heartbeat gain a field, a running time. Earlier releases ignore it | [a clock's step at a freeze](bugs/N-a-clock-set-back-at-a-freeze.md) |
| A query that a peer fails to answer is offered to up to two more. A reply breaks off if its peer is silent for 5 s | [paused peers](bugs/fixed/N-a-query-waits-for-a-paused-peer.md) |
| An SQL worker that a signal has paused for about 5 s is killed | [paused workers](bugs/fixed/N-a-paused-worker-holds-its-statement.md) |
| Cursors end in a version and its epoch, and nodes of earlier releases refuse them. On a node that has not seen its version, a cursor from before a change of leader costs a call to the leader. Without one it waits up to 15 s, and is then a 503 | [restores](bugs/fixed/N-a-restore-reuses-snapshot-numbers.md) |
| A pasted line with a filter other than `service:` beside it, and a search of four or more words and `key=value` pairs, read the text of rows that the filter would have ruled out | [ends of lines](bugs/fixed/N-a-pasted-lines-ends-are-filters.md) |
| `code:[1 TO 5]`, `!word` and `count(level:error)` are refused. `'a b'` is a phrase | [other languages](bugs/fixed/N-other-languages-syntax-is-misread.md) |
| A retry of a request that the same node has acknowledged waits for a batch and for the leader, and is a 503 without one | [undone requests](bugs/fixed/N-an-ingester-remembers-an-undone-request.md) |
| `stratum recover` lists the ids twice, and copies those that have lost a copy before it exits | [lost ids](bugs/fixed/N-both-copies-of-ids-are-lost.md) |

## After c796b1d

c796b1d was timed against dc1e69d5, which has the first fixes of every group, by [the method above](#how-it-was-measured). **`stratum ingest` takes twice as long, and a live record about 6% more CPU.**
Acks, PUTs and everyday queries are within or beside the old range. No checked answer was wrong, failed or stale.
Later, 79a50df was timed against 6b660e92, in three runs each. `stratum ingest` of a million plain lines went from 10.7 s (10.7–11.0) to 11.2 s (11.2–11.2), **+5%**. A live record's CPU, 11.5 and 11.4 µs, the acks' p99, 890 and 924 ms, and 400 retried requests, 0.38 s, stayed within their ranges.

Then 831e09a was timed against bf52d8f, in the same way. `stratum ingest` went from 11.1 s (11.1–12.0) to 12.1 s (11.3–12.5), **+8%**, and the node's CPU for it from 5.8 s to 6.7 s, **+16%**. The ranges overlap, but each pair was worse.
Live records for a second of CPU, 85,000 and 82,000, the acks' p99, 898 and 921 ms, retried requests and logs with coarse times stayed within their ranges. Queries were not timed.
Last, 08b98cd was timed against 3896872. `stratum ingest`, 12.0 and 12.2 s, live records for a second of CPU, 84,000 and 82,000, the acks' p99, 895 and 893 ms, and retried requests stayed within their ranges. The live run ended with 58 files (58–60), and had had 51 (49–54).
Not timed: commits after those, sums of floats, `/difference`, `/suspects`, `/api/dependencies`, large SQL, small nodes, overload, and a store in its first two days after the upgrade, which hashes logs twice.

    taskset -c 0-9 stratum-lab bench --preset ingest --records 2M --span 1h --rate 250k --cores 6 --duration 35s --settle-max 8s
    taskset -c 10-18 stratum-lab bench --benchmark dense --records 3M --span 4m --rate 25k --cores 6 \
        --duration 35s --timeout 15s --alone 0 --check-each 2 --settle-max 8s
    taskset -c 19-27 stratum-lab bench --records 3M --rate 25k --cores 6 \
        --duration 35s --timeout 15s --alone 0 --check-each 2 --settle-max 8s

| | c796b1d | dc1e69d5 | change |
|---|--:|--:|--:|
| `stratum ingest` of a million JSON lines, s | 8.5 (8.1–8.8) | 18.5 (17.8–20.9) | **+117%** |
| ingest: thousands of records a CPU-second | 61.1 (60.5–61.2) | 57.3 (56.7–60.8) | −6% |
| ingest: ack p50, ms | 550 (544–566) | 547 (538–562) | |
| ingest: ack p99, ms | 966 (957–996) | 945 (940–991) | −2% |
| ingest: PUTs | 1,774 (1,743–1,783) | 1,805 (1,760–1,834) | +2% |
| ingest: largest node, MB | 1,511 (1,428–1,564) | 1,609 (1,597–1,677) | **+6%** |
| `dense`: worst everyday p99, ms | 576 (567–613) | 570 (547–623) | |
| `dense`: ack p99, ms | 634 (578–670) | 674 (624–707) | +6% |
| `thin`, in SQL: worst everyday p99, ms | 527 (516–582) | 532 (507–547) | |

### Every cost and change since c796b1d

Each bug's file has the rest. The first two rows are from the runs above. Most of the others were not timed.

| what changed | bugs |
|---|---|
| **Speed, space and money** | |
| **`stratum ingest` takes twice as long,** and about twice the CPU in the command and on the node. JSON lines take the command about a third more. A packed file is unpacked once more, to check it | [identity](file-identity.md#cost), [LI2](bugs/fixed/LI2-a-programs-field-beats-its-loggers.md), [FI4](bugs/fixed/FI4-what-is-not-text-is-stored.md) |
| A live record takes about 6% more CPU, and the largest node 6% more memory | mostly [WR1](bugs/fixed/WR1-keys-in-another-order.md) |
| The keys of maps are sorted before they are hashed. In an upgraded or recovered store, logs from before two days after that are hashed twice, and have up to twice the ids. Neighbouring logs over a minute apart have two more ids | [WR1](bugs/fixed/WR1-keys-in-another-order.md), [WR12](bugs/fixed/WR12-a-cut-retry-and-the-horizon.md) |
| **The ack of a retry reads the bucket:** a call to the leader, a HEAD and a GET for each live file of its times and services, and their row groups at most once a minute | [RC1](bugs/fixed/RC1-lost-records-are-acknowledged.md) |
| A reply whose type or ETag is not S3's usual one costs a listing of its name, once for each such form. A slow look at a retry's files goes on after its 503. The bucket has `cluster/anchor` | [N](bugs/fixed/N-a-gateways-page-acknowledges-a-put.md), [N](bugs/fixed/N-a-sparse-retry-reads-too-much.md), [N](bugs/N-endpoint-pointed-at-a-copy.md) |
| The id of a request or a block takes 64 bytes in the leader's memory, not 48. Its receipt may have a new field, which earlier releases drop | [N](bugs/fixed/N-a-receipt-has-one-range.md) |
| A batch whose retries take over half a second to check is stored as two files. Ids that seem damaged cost up to three more GETs | [RC1](bugs/fixed/RC1-lost-records-are-acknowledged.md), [N](bugs/fixed/N-new-writes-wait-for-anothers-retry.md), [N](bugs/fixed/N-a-maintenance-page-doubles-retries.md) |
| Each version with a commit takes one more GET: $8 to $16 a month under steady load (computed). A leader that has just started lists the bucket once more. A HEAD of an absent object takes two requests | [N](bugs/N-endpoint-pointed-at-a-copy.md), [N](bugs/fixed/N-file-names-lag-behind-commits.md), [WR4](bugs/fixed/WR4-a-gateways-404.md) |
| A slow request of the catalog is sent twice. Commits wait behind a large one for as long as its upload takes. An upload of data is not sent twice at once. After one was cut off at 4.5 s none is, while the bucket answers and until one has ended, so one that meets a dead connection then waits 50 s for each MB | [WR6](bugs/fixed/WR6-dead-connections-stop-acks.md), [N](bugs/fixed/N-a-large-commit-ends-the-term.md), [N](bugs/fixed/N-late-uploads-fill-a-shared-link.md) |
| After a stall, a flush with a log without an identity waits up to 200 ms. A stale answer waits up to 100 ms for peers | [WR7](bugs/fixed/WR7-a-paused-ingester-commits.md), [N](bugs/N-a-clock-set-back-at-a-freeze.md) |
| An upload after 8 s without a leader's word first asks one. A takeover from a leader whose reads are slow takes 0.4 s longer | [N](bugs/fixed/N-a-sleeper-uploads-after-a-recovery.md), [KT1](bugs/fixed/KT1-three-fault-tests-were-loosened.md) |
| A merge reads its inputs' lineages, and reads back that of each file that it writes | [N](bugs/fixed/N-a-backup-misses-a-merge.md), [N](bugs/fixed/N-recover-drops-a-file-that-verify-passes.md) |
| A data file of another history takes room until its rows must have expired, not for the grace. So does an upload that an overlooked node makes after a recovery. While a live file is missing or cut short, replaced files of its times are not deleted | [RC2](bugs/fixed/RC2-a-second-sync-is-lost.md), [RC5](bugs/fixed/RC5-the-inputs-of-a-missing-file-are-deleted.md) |
| **A plain `stratum recover` downloads every live data file,** unless it is given the new `--recent-only`. In doubt it reads merged files once more. One within a second of the last waits for up to 3 s | [N](bugs/fixed/N-recover-passes-a-file-that-is-damaged-inside.md), [N](bugs/N-an-upload-outlives-its-retry.md), [RC8](bugs/fixed/RC8-snapshot-numbers-repeat-after-recover.md) |
| A recovery that forgets ids writes again the segments from the oldest lost row on, and reads every data file of those times. It does so for all times if it cannot tell which, or if they have loaded lines, or logs with a uid and no time | [RC1](bugs/fixed/RC1-lost-records-are-acknowledged.md), [N](bugs/fixed/N-a-later-request-vouches-for-a-lost-record.md) |
| **SQL's optimiser runs only listed rules.** A repeated expression is worked out each time, a top ten of groups holds all the groups, and a `LIMIT` does not stop a window or a `DISTINCT` early. An order can cost a second sort, and the rows below a sorted `unnest` are numbered | [SQ1](bugs/fixed/SQ1-a-subquery-beside-attributes-is-dropped.md), [SQ2](bugs/fixed/SQ2-a-top-n-or-an-offset-takes-other-rows.md), [SQ10](bugs/fixed/SQ10-a-window-drops-a-subquerys-order.md), [N](bugs/fixed/N-distinct-on-ignores-a-subquerys-order.md) |
| Sums of floats, variances and correlations add up exactly, which takes more time and memory: for the last two, two to eight times as long. Spills have checksums, so their bytes are hashed twice | [SE8](bugs/fixed/SE8-sums-are-not-exact.md), [N](bugs/fixed/N-statistics-differ-between-runs.md), [N](bugs/fixed/N-an-emptied-spill-shortens-the-answer.md) |
| A statement whose worker is killed for its memory by both plans is tried a third time. A lone query that is stopped twice for memory empties the node's caches. A worker spells out dictionaries, and each piece of a reply costs an allocation and a deadline | [SQ12](bugs/fixed/SQ12-a-distinct-count-does-not-spill.md), [SE9](bugs/fixed/SE9-a-used-idle-node-says-try-again.md), [AC4](bugs/fixed/AC4-requests-and-replies-pass-the-memory.md) |
| **A statement that fails for memory on a node with full caches empties them,** waits 250 ms, and may run once more. A query that is too large for a used node empties its caches, and runs twice before its 400. Reads of the cache's disk queue beyond 8 to 256 at once, and go to the bucket after 250 ms as before | [N](bugs/fixed/N-a-used-node-refuses-sql.md), [N](bugs/fixed/N-a-small-used-node-says-try-again.md) |
| `/suspects`, `/api/dependencies` and `/difference` make more scans, and a pasted line that is no valid query one more. In the web UI, Services reads the rows at the edges of a typed range, and "Around it" takes up to four requests in three rounds, where it took two at once | [SE1](bugs/fixed/SE1-find-the-cause-drops-logs.md), [SE2](bugs/fixed/SE2-dependencies-miss-bursts.md), [SE6](bugs/fixed/SE6-samples-and-suspects-mislead.md), [N](bugs/fixed/N-a-slip-beside-a-time-of-day.md), [UI4](bugs/fixed/UI4-the-range-shown-is-not-the-one-counted.md), [UI6](bugs/fixed/UI6-around-it-shows-other-lines.md) |
| A sampled `/difference` of logs hashes and counts the rows that it draws from a second time, and reads up to 40 more samples. A sampled `/suspects` hashes the bodies of its logs outside traces, and counts those by time, and twice more if many share one. Nodes of 831e09a and before do not help with those counts. Grouping by `resource.service.name` reads the resource, and not only `service` | [N](bugs/fixed/N-samples-miss-a-storm-of-equal-lines.md) |
| A mistaken search with a word that ends in a bracket, or with four words up to the end of a mistaken step, costs one scan before its 400 | [N](bugs/fixed/N-lines-that-look-like-steps.md) |
| The Collector drains programs' requests at 162 a second, where it was 837, at acks of 0.15 s. To watch 300 idle files takes 21% of a core, where it took 14%. `deploy/collector.sh` reserves up to 37 GiB of the disk | [CL3](bugs/fixed/CL3-the-collector-drops-large-batches.md), [CL4](bugs/CL4-the-collector-loses-its-queue.md), [CL7](bugs/CL7-the-collector-on-a-narrow-link.md), [N](bugs/fixed/N-the-collector-and-a-writer-that-does-not-append.md) |
| **Availability** | |
| A retry gets a 503 while a live file of its times and services is lost, damaged or unreadable. Writes are refused for as long as the reads of their ids time out. A bucket must say `NoSuchKey` for an absent object | [RC1](bugs/fixed/RC1-lost-records-are-acknowledged.md), [WR2](bugs/fixed/WR2-a-narrow-link-doubles-retries.md), [WR4](bugs/fixed/WR4-a-gateways-404.md) |
| Writes that a lost list of ids might know get a 503 until it is made again, where they waited 20 s. So they do while reads of ids get a gateway's error or a 503 | [N](bugs/fixed/N-the-list-of-id-segments-grows.md), [N](bugs/fixed/N-a-gateways-502-doubles-retries.md) |
| While the bucket's clock is behind, a request with a record that is beyond the retention by no more than that gets a 503 from every node. While clocks disagree on what has expired, answers that reach back to such records are stale, and Flight SQL ends with an error | [N](bugs/fixed/N-a-leader-that-stays-ahead-rejects-records.md) |
| A folder refuses writes once less than a twentieth of its disk, or 256 MiB, is free | [WR9](bugs/fixed/WR9-a-full-disk-frees-nothing.md) |
| A node whose `/ready` is being polled takes 8 s longer to stop, and has 7 s for its last flushes in place of 15. One with open connections takes up to 250 ms longer | [AC1](bugs/fixed/AC1-a-rolling-restart-drops-batches.md) |
| If no node can reach a leader that keeps its lease, all but that one fail `/ready` within 5 s. An overloaded node whose leader is silent for 3 s fails it then, and not after 6 s | [AC2](bugs/fixed/AC2-a-cut-off-node-stays-ready.md) |
| On a full port with keys, a tenant's busy connections beyond its share are closed, where newcomers used to wait. A slow upload can get a 503 for the sake of another tenant. A file of keys that takes over 1.5 s to write in place can be taken up half written | [AC5](bugs/fixed/AC5-one-tenant-takes-every-connection.md), [AC6](bugs/fixed/AC6-keys-are-taken-up-late.md) |
| The Collector waits an hour for an ack while its connection is alive, and a node as long for a body that keeps arriving over a busy connection, where both waited 60 s | [CL7](bugs/CL7-the-collector-on-a-narrow-link.md) |
| A node does not start with an `--advertise` without a port, or with a `--retention`, `--query-timeout-max` or `--idle-timeout` of 0. The image does not start without `STRATUM_STORE` | [AC2](bugs/fixed/AC2-a-cut-off-node-stays-ready.md), [N](bugs/fixed/N-settings-of-zero.md), [N](bugs/fixed/N-the-image-keeps-records-in-the-container.md) |
| A node does not lead a copy of the bucket that it began with. A store whose link leads into another store is refused. So is one with a linked directory once its own folder has another inode, until `.stratum-owner` is deleted | [N](bugs/N-endpoint-pointed-at-a-copy.md), [N](bugs/fixed/N-a-copy-shares-a-linked-folder.md) |
| `stratum recover` needs `--keep-all` once while a data file of another history is there. `stratum retention` and `verify --repair` need a running leader on a store of an older format | [RC2](bugs/fixed/RC2-a-second-sync-is-lost.md), [N](bugs/fixed/N-a-command-raises-the-format.md) |
| SQL with an outer join, `EXCEPT` or a negated subquery, and a search that negates a relation, are never partial: they fail while a file that they need is unreadable | [N](bugs/fixed/N-partial-sql-negates-what-it-could-not-read.md), [SE7](bugs/fixed/SE7-a-partial-answer-negates.md) |
| A folder `stratum-scratch-…` that an earlier release left behind, or that a node made again after it was deleted, is not removed | [RC6](bugs/fixed/RC6-a-store-named-like-a-scratch-folder.md) |
| **Records that are now doubled or left out,** most of them in place of a loss | |
| After a recovery that forgets ids, logs without a uid and requests with a key are doubled more often if they are sent again. After restores of backups that were made under load, 14,715 of about 111,000 such logs were, where c796b1d doubled 120 and lost far more | [RC1](bugs/fixed/RC1-lost-records-are-acknowledged.md), [the runs](outside-checks.md#random-histories-of-copies-and-recoveries) |
| **`recover --keep-all` lists a missing or damaged file no longer,** and its tenant's signal is derived again. A copy that is put back needs another recovery | [N](bugs/fixed/N-a-lost-files-records-count-twice.md) |
| A leader that has just started commits the undecided uploads whose records all have an identity | [N](bugs/fixed/N-file-names-lag-behind-commits.md) |
| A cut piece that begins and ends with one line has that line doubled. A lone `"doubleValue": null` is stored as NaN, so a retry of such a log across the upgrade can be doubled | [N](bugs/N-one-stored-line-cancels-two.md), [CL8](bugs/fixed/CL8-one-bad-value-costs-the-batch.md) |
| `stratum ingest` doubles text that could recur: a short file that has grown, if there are no notes; one of under 256 different lines that is touched; one without times that is copied to another folder. Times of day without a date count for less than they did | [FI1](bugs/fixed/FI1-equal-lines-of-different-files.md), [FI3](bugs/FI3-a-mirrored-or-copied-file-is-stored-again.md), [N](bugs/fixed/N-ingest-takes-peers-for-copies.md) |
| It also stores again a copy without its exact time, if its text could be a timer's and its name or folder a replica's; a copy in whole seconds that lies beside its file under a name that no rotation gives; and, without notes, a file that was rotated to a date with a two-digit year. If c796b1d loaded a file and its copy without the time in another folder, what both gain before they are distinctive is stored twice | [N](bugs/fixed/N-ingest-takes-peers-for-copies.md) |
| It stores both of two copies of a timer's text in folders such as `bundle-1` and `bundle-2`, though both have the file's time | [N](bugs/fixed/N-rotated-replicas-are-stored-once.md) |
| `stratum ingest` leaves out a stretch of bytes that are no text, with exit code 5, where it stored them. The Collector misses a file that equals its rotated predecessor | [FI4](bugs/fixed/FI4-what-is-not-text-is-stored.md), [CL5](bugs/fixed/CL5-the-collector-cuts-and-misses-lines.md) |
| `collector.sh` restarts the Collector for a new link to an included file, and to lower its queues' size on a full disk. It takes about 2% of a core, and 8% with 3,000 files. In an outage it kills the Collector for that, after 2 to 13 s. After a start the Collector sends some empty requests: 3,116 held the queue up for 6 s. `STRATUM_HAS_LINKS` is gone: without the script, a link must be in `exclude` | [N](bugs/fixed/N-the-collector-reads-a-file-and-its-link.md), [N](bugs/fixed/N-small-requests-outgrow-the-collectors-reserve.md), [CL4](bugs/CL4-the-collector-loses-its-queue.md) |
| **Formats and protocols** | |
| **The store's format is 4, and there is no way back.** A node with the `catalog` role raises it when it starts, and no earlier release starts on it from then on | [RC13](bugs/fixed/RC13-an-old-node-leads-an-upgraded-store.md) |
| **Snapshots' numbers skip to 16 digits** after a recovery, and whenever a leader starts without having followed another. Nodes of c796b1d then refuse them | [RC8](bugs/fixed/RC8-snapshot-numbers-repeat-after-recover.md), [N](bugs/fixed/N-a-restore-reuses-snapshot-numbers.md) |
| Names of files have 40 random bits, not 64. The ledger and each checkpoint keep up to 1,024 epochs, not 64, and after a recovery up to 10 bytes for each file that it saw. A commit's copy gains about 35 bytes | [RC2](bugs/fixed/RC2-a-second-sync-is-lost.md), [N](bugs/fixed/N-recover-forgets-how-far-logs-were-stamped.md) |
| A flushed file's lineage lists its equal lines and its logs' former ids. A merged file's names its ancestors, in up to 20 KiB | [N](bugs/N-one-stored-line-cancels-two.md), [N](bugs/fixed/N-a-recovery-doubles-a-retry-across-the-upgrade.md), [N](bugs/fixed/N-a-backup-misses-a-merge.md) |
| The bucket has `probe/anchor`. A folder has `cluster/challenge`, which any node writes that has lost a running leader, and `.stratum-owner` in each directory that it links to | [N](bugs/N-endpoint-pointed-at-a-copy.md), [AC2](bugs/fixed/AC2-a-cut-off-node-stays-ready.md), [N](bugs/fixed/N-a-copy-shares-a-linked-folder.md) |
| The catalog's head, its epochs and members, a recovery's baseline, the heartbeat and the calls to the leader gain fields. A stale answer makes a new call to peers, which earlier releases refuse | [WR1](bugs/fixed/WR1-keys-in-another-order.md), [WR10](bugs/fixed/WR10-a-folders-clock-steps-back.md), [RC1](bugs/fixed/RC1-lost-records-are-acknowledged.md), [N](bugs/fixed/N-slow-puts-refuse-every-write.md), [N](bugs/fixed/N-a-name-gets-the-last-leaders-tag.md), [N](bugs/fixed/N-an-old-ingesters-upload-is-a-stranger.md), [N](bugs/N-a-clock-set-back-at-a-freeze.md) |
| A look-up of ids at the leader names its tenant. One from an earlier release counts as the default tenant's | [U11](bugs/U11-floods-and-unfinished-bodies.md) |
| The partial states of sums and statistics have changed, so old and new nodes do not help with each other's scans or shuffles. The web UI refuses an old node's answer to a search with filters | [SE8](bugs/fixed/SE8-sums-are-not-exact.md), [N](bugs/fixed/N-statistics-differ-between-runs.md), [UI2](bugs/fixed/UI2-a-click-finds-other-rows.md) |
| `stratum ingest` sends files to the new `/v1/lines`, so nodes are upgraded first. Its uids and its notes, now in `files/`, are new | [FI1](bugs/fixed/FI1-equal-lines-of-different-files.md), [FI2](bugs/fixed/FI2-a-rotated-file-is-stored-again.md), [FI3](bugs/FI3-a-mirrored-or-copied-file-is-stored-again.md) |
| `deploy/collector.yaml` sends only over gRPC, and its upgrade takes four steps | [CL4](bugs/CL4-the-collector-loses-its-queue.md), [CL5](bugs/fixed/CL5-the-collector-cuts-and-misses-lines.md), [CL6](bugs/fixed/CL6-the-collector-doubles-lines.md) |
| **Replies** | |
| **An export under overload or at a tenant's limit gets a 503,** where it got a 429 | [CL2](bugs/fixed/CL2-older-sdks-drop-a-batch-on-429.md) |
| An export with a bad value beside readable records gets a 200 with `partial_success`, where it got a 400, and in JSON is read several times. `partial_success` has a new reason, for records that are older than some that were dropped | [CL8](bugs/fixed/CL8-one-bad-value-costs-the-batch.md), [WR8](bugs/fixed/WR8-a-longer-retention.md) |
| More true retries are counted in `partial_success`: those of a block whose times show a cached clock, and cut ones that hold a log twice or match in over two places | [N](bugs/N-a-cached-clock-passes-for-certain.md), [N](bugs/N-one-stored-line-cancels-two.md) |
| While the file of keys lists none, an export with a key gets a 503, where it got a 401. A change of keys or of the certificate is taken up half a second later | [N](bugs/fixed/N-a-rewritten-file-of-keys-drops-logs.md) |
| An ack over HTTP has the header `Stratum-Ack`, and the reply to an export `Stratum-Age-Max` | [CL1](bugs/fixed/CL1-the-wrong-port-says-yes.md), [LI3](bugs/LI3-the-message-gives-the-time.md) |
| Both ports answer every route. A request to a gRPC path that is not gRPC gets a 415. Without keys, `/metrics` and a change of the retention get a 403 on the port of `--grpc` | [CL1](bugs/fixed/CL1-the-wrong-port-says-yes.md), [N](bugs/fixed/N-the-port-for-grpc-administers.md) |
| A query's body of over 20,000 JSON values is a 400. No route takes a tenth as many. A cursor of commit e3ae1b8 gets a 410, not a 400, and the 410 has other words | [AC4](bugs/fixed/AC4-requests-and-replies-pass-the-memory.md), [RC14](bugs/fixed/RC14-old-indexes-and-cursors-after-an-upgrade.md), [N](bugs/fixed/N-a-restore-reuses-snapshot-numbers.md) |
| **SQL refuses what is not on its lists** of functions, casts, syntax, types and comparisons. Shifts, `to_hex`, powers of decimals and lists of lists give PostgreSQL's answer or a 400, so `1 << 40` needs a cast. A power of a column is still the nearest float. A name that starts with `#` needs quotes, and a dense union is a 400 | [the lists](sql-lists.md), [SQ3](bugs/fixed/SQ3-lists-get-arrows-casts.md), [N](bugs/fixed/N-syntax-and-types-are-misread.md), [N](bugs/fixed/N-four-types-differ-from-postgresql.md), [N](bugs/fixed/N-a-hash-sign-starts-an-alias.md), [N](bugs/fixed/N-widths-and-powers-go-too-far.md), [AC4](bugs/fixed/AC4-requests-and-replies-pass-the-memory.md) |
| **Some SQL answers have another form.** A list as text is `{a,b}`, bytes as text are `\x61`, and a view of lists is a list. A sum or an average of differences of times is an interval, over Flight SQL too. `round` of an integer is a float or a decimal. The column of `generate_series(…) AS n` is `n`. `0x10` is a number, and any number that is cast to a timestamp counts seconds | [SQ3](bugs/fixed/SQ3-lists-get-arrows-casts.md), [SQ7](bugs/fixed/SQ7-results-have-other-types.md), [AC4](bugs/fixed/AC4-requests-and-replies-pass-the-memory.md), [N](bugs/fixed/N-syntax-and-types-are-misread.md) |
| A term that is a mistake before `stats` is one after it. A pasted line that is no valid query is a 400 only if no row in the range has it. `ERROR: \| stats count()`, or `ERROR:` and a space, is read as `ERROR:` alone is. A pattern's `query` may have its term first | [SE3](bugs/fixed/SE3-where-after-stats.md), [N](bugs/fixed/N-a-slip-beside-a-time-of-day.md), [N](bugs/fixed/N-a-step-changes-a-line-that-ends-in-a-colon.md), [SE4](bugs/fixed/SE4-joined-text-reads-differently.md) |
| `/difference` gives exact shares. `/suspects` refuses a selection within the last 15 s. A table's column that mixes large integers and fractions has the type `decimal` | [SE6](bugs/fixed/SE6-samples-and-suspects-mislead.md), [SE8](bugs/fixed/SE8-sums-are-not-exact.md) |
| Each difference has a new `term`. A suspect's `query` for logs names their levels, and may be a regular expression | [N](bugs/fixed/N-a-suspect-shows-another-error.md) |
| Jaeger's API writes a whole float as `2`, and the tag `2.0` no longer finds it. `search` with `fields` prints every match in a pipe, where it stopped at 1,000. Groups that tie in a sort by counts are no longer ordered by a first measure that is no count | [N](bugs/fixed/N-jaegers-tag-finds-another-text.md), [N](bugs/fixed/N-small-faults-of-searches.md) |
| Searches take `filters` and `qualify_parsed`, and give `stats.now`. `/table` gains `roles`, `step_ms` and `all_groups`, and both it and SQL `units`. `/api/v1/status` gains `stale`. In the web UI an SQL chart over time has dots where it had lines, and a click no longer edits the search's text | [UI1](bugs/fixed/UI1-charts-draw-what-is-not-there.md), [UI2](bugs/fixed/UI2-a-click-finds-other-rows.md), [UI3](bugs/fixed/UI3-values-are-shown-wrongly.md), [SE10](bugs/fixed/SE10-commands-leave-things-unsaid.md) |
| `stratum_request_seconds` has the status 499 and the route `unknown`, and times a streamed reply to its end. `StratumDataDropped` fires for a single export or record | [AC7](bugs/fixed/AC7-the-alerts-miss-their-cases.md) |
| **`stratum ingest` reads lines otherwise,** and rows that are stored keep their reading. A level in the message is none. JSON lines keep more attributes, and their own spelling in `severity_text`. Whole Unix seconds from before the retention are stored at their arrival, with a notice | [LI1](bugs/fixed/LI1-a-name-is-taken-for-the-level.md), [LI2](bugs/fixed/LI2-a-programs-field-beats-its-loggers.md), [LI3](bugs/LI3-the-message-gives-the-time.md) |
| `stratum ingest` refuses to load through a Collector, and asks a node of an earlier release for `/ready` after each export. It waits for a node that is overloaded when a load starts, and for a rotated file that ends within a line. Notes that cannot be updated end the run with 5 | [CL1](bugs/fixed/CL1-the-wrong-port-says-yes.md), [FI8](bugs/fixed/FI8-a-load-gives-up-under-a-write-limit.md), [FI7](bugs/fixed/FI7-half-a-line-of-a-file-with-a-counter.md), [FI1](bugs/fixed/FI1-equal-lines-of-different-files.md) |
| On ext4, `stratum ingest` has a new file of up to 1 MiB written out, to ask for its first block. A short file without dates that has grown, and is fetched into its place without its time, is stored again. Its notes gain fields, which 831e09a ignores | [N](bugs/N-equal-openings-of-a-file.md#a-third-pass) |
| It stores bytes that are no text and have no archive's signature, spelt `\xNN`, where it left them out. It sends `2.0` as text. After an upgrade from c796b1d it stores the replicas' lines that were left out | [N](bugs/fixed/N-text-is-left-out-as-noise.md), [N](bugs/fixed/N-json-times-and-numbers-are-misread.md), [N](bugs/fixed/N-replicas-lack-lines-after-the-upgrade.md) |
| While it loads a pipe, `stratum ingest` takes up to 9 s to obey SIGTERM, SIGHUP or a first Ctrl-C | [N](bugs/fixed/N-ctrl-c-drops-the-end-of-a-pipe.md) |
| In SQL, a text column beside a number in `CASE` or `UNION` [is a 400](bugs/fixed/N-numbers-become-texts-in-a-case.md). `concat` writes a boolean as `t` or `f`, and the text of `round(x, n)` has all its places. An integer literal beyond 64 bits is a decimal. `round(decimal, n)` has `n` places in every plan, and an average of a wide decimal has 16. `array_agg(DISTINCT …)` and `string_agg(DISTINCT …)` sort, and their statements are not shuffled | [N](bugs/fixed/N-numbers-have-other-digits.md), [N](bugs/fixed/N-a-rounded-decimal-changes-its-type.md), [N](bugs/fixed/N-distinct-values-come-in-any-order.md) |
| A row that came under a key, or a log without a uid whose block has no certain times, has 8 or 13 more characters in `_types`, which came to about one byte once compressed. Earlier releases pass over them. A flush's lineage and a merge's gain fields, and so do heartbeats | [RC3](bugs/RC3-recover-drops-one-of-two-histories.md#cost), [N](bugs/fixed/N-a-backup-misses-a-merge.md) |
| A recovery that forgets ids stores one for each live log without a uid of those times. Requests with such times then ask for about twice as many ids | [N](bugs/N-forgotten-ids-double-retries.md#cost) |
| Nodes of 831e09a share no scans or shuffles with newer ones. A wildcard or regular expression for `service.name` reads the resource, where one for `service` needs only the column. `stratum trace` reads `/api/v3/traces`, and warns of missing parents | [N](bugs/fixed/N-old-and-new-nodes-mix-their-readings.md), [N](bugs/fixed/N-the-resources-service-name-is-searched-apart.md), [N](bugs/fixed/N-a-waterfall-takes-a-tag-for-the-status.md) |
| `stratum retention --store` and `verify --repair` fail where they cannot reach a lone leader's peer port. They used to succeed by deposing it | [N](bugs/fixed/N-a-command-deposes-a-lone-leader.md) |
| `stratum verify` makes one more request for each object. With `--repair` it reports damage every five minutes, not every ten seconds | [N](bugs/fixed/N-verify-passes-a-lengthened-file.md), [N](bugs/fixed/N-repairs-take-the-lead-one-by-one.md) |
| Where files have no time of birth, `stratum ingest` stores a short file again that has grown and got a name which rotation would not give | [N](bugs/fixed/N-a-reused-inode-is-taken-for-a-rename.md) |
| A request that waited on an ingester through a recovery which lost ids gets a 503 | [N](bugs/fixed/N-an-overlooked-ingester-asks-for-no-rows.md) |
| A `CASE` of a decimal and a computed `DOUBLE` is a `DOUBLE`, and no longer a decimal. A quotient by a wide decimal has 16 to 20 places | [N](bugs/fixed/N-a-case-narrows-its-results.md), [N](bugs/fixed/N-a-quotient-has-four-places.md#cost) |
| A bucket's leader reads `cluster/anchor` once a minute, and replaces it if it has changed | [N](bugs/fixed/N-a-restored-spare-anchor-stops-writes.md) |
| While a tenant's claim on the leader's room for ids is unmet, other tenants' calls share a third of that room or more, and those beyond it are sent again | [N](bugs/fixed/N-small-tenants-starve-a-claim-on-ids.md) |
| `collector.sh` is two processes, and restarts the Collector for hard links and linked folders too | [N](bugs/fixed/N-the-collectors-script-misses-links.md) |
| The web UI reads the rows, the histogram and the fields again when only a `stats` step changes | [N](bugs/fixed/N-a-new-step-reads-an-old-snapshot.md) |
| A folder whose `data/` is a link or on another disk has `data/.stratum-disk-…` and `data.elsewhere`, and is not used with the second alone. Each check of a folder takes two or three more `stat` calls, and for such a folder a change of threads. While a network mount of `data/` hangs, the catalog is not written either | [N](bugs/fixed/N-an-unmounted-data-disk-takes-writes.md), [N](bugs/fixed/N-a-hung-data-disk-freezes-the-node.md) |
| A decimal beside a computed `DOUBLE` is a `DOUBLE` in `UNION`, `VALUES`, `coalesce` and their like. A decimal takes longer to become a float, also in arithmetic with a literal. `x ~ a \|\| b` outside a condition is a 400, and so is `NULLS FIRST` in a distinct list of lists. Such lists are sorted, and their statements are not shuffled | [N](bugs/fixed/N-a-case-narrows-its-results.md#cost), [N](bugs/fixed/N-a-decimal-misses-its-float.md#cost), [N](bugs/fixed/N-a-joined-pattern-binds-otherwise.md), [N](bugs/fixed/N-distinct-values-come-in-any-order.md) |
| `stratum ingest` stores a copy again that is named as a replica could be, such as `app.1.log` beside `app.log`, and on XFS a file of under 4 KiB without dates that grows after `cp` has copied it. It says so | [N](bugs/fixed/N-a-replica-without-a-number-is-stored-once.md#cost), [N](bugs/N-equal-openings-of-a-file.md#xfs) |
| The lines of `20270103-app.log` get the service `app`. A numbered level beside a time that pino would not write is only an attribute. JSON within Docker's JSON is parsed, for its level, and gzip or zstd within a text is unpacked, for its end | [N](bugs/fixed/N-four-small-misreadings.md), [N](bugs/fixed/N-text-is-left-out-as-noise.md) |
| An integer or a narrow decimal over a decimal has 16 places, where it had 10 or more, and is a 400 from 10²² on | [N](bugs/fixed/N-a-quotient-has-four-places.md#cost) |
| `collector.sh` reserves up to 384 MiB more for each queue, or on a full disk holds senders up sooner | [N](bugs/fixed/N-large-requests-outgrow-the-collectors-reserve.md) |
| The Collector takes about 16 µs more for each log or span of a program. A record with a value nested 20 to 28 deep has its attributes stored as text | [N](bugs/N-the-collector-drops-a-batch-for-one-value.md) |
| The Collector splits requests at 1 MiB, not 4, and itself drops a record that is larger | [N](bugs/fixed/N-nginx-refuses-the-collectors-batches.md) |
| A read of a folder that has failed ten times is made once more, in parts. If one gives `EIO`, a small file is written beside it and deleted, also by `stratum verify` | [N](bugs/fixed/N-a-bad-sector-passes-for-an-outage.md) |
| A recovery without a checkpoint forgets the ids that leaders before the lost one archived, and hashes those rows. A recovery's copy of a commit has a new field | [N](bugs/fixed/N-old-ids-outlive-their-loss.md) |
| After a recovery, what came of age since the last commit expires only after the grace, as after a stop. A commit's copy has a new field of about 10 bytes | [N](bugs/fixed/N-a-recovery-believes-a-wrong-clock.md) |
| A recovery that forgets a request's id hashes every row from that request's oldest on | [N](bugs/fixed/N-a-lost-file-doubles-its-requests-other-rows.md) |
| A first merge decodes each input's lineage, if that has at most 64 KiB | [N](bugs/fixed/N-a-recovered-merge-hands-on-no-ancestors.md) |
| A leader that has just started makes two more small reads. On a catalog that was copied or put back, it also commits the undecided uploads with logs that have no identity, so their retries can be there twice | [N](bugs/fixed/N-file-names-lag-behind-commits.md) |
| The list of segments of ids has a new field, for ids that were lost. A recovery hashes every row until those would have expired | [N](bugs/fixed/N-both-copies-of-ids-are-lost.md) |
| A gRPC call beyond the budget of requests gets `grpc-status: 14`, and no 503. A slow export is also waited for beside slow ones of other connections. A `null` in an `arrayValue` is kept, so a request with one can be doubled by a retry across the upgrade | [N](bugs/fixed/N-java-does-not-retry-a-refused-stream.md), [N](bugs/fixed/N-a-narrow-link-behind-nginx-never-drains.md#cost), [N](bugs/fixed/N-a-json-array-loses-its-nulls.md#cost) |
| A search for `field:(a b)`, `field:(a, b)` or `field:(a or b)` is a 400 | [N](bugs/fixed/N-a-list-without-or-excludes-nothing.md) |
| A node of c796b1d that finds a new leader costs that one write, and waits up to half a second for it | [N](bugs/fixed/N-an-old-ingesters-upload-is-a-stranger.md#at-a-change-of-leader) |
| In a folder, each table of the catalog is held in memory until it is whole | [N](bugs/fixed/N-sudo-keeps-the-catalogs-large-tables.md#cost) |
| A flushed file's lineage has one more field, of about 10 bytes, which older releases pass over | [N](bugs/fixed/N-recover-passes-another-file-under-a-listed-name.md) |
| `collector.sh` lowers the queues' size at its start, if the disk is full and a backlog is short of room | [N](bugs/fixed/N-a-killed-script-forgets-its-lowered-queues.md) |
| `collector.sh` needs a Collector that knows the feature gate `service.partialReload`, which is alpha in 0.165 | [N](bugs/fixed/N-a-reload-of-the-collector-skips-the-rewind.md) |
| `d / 1000.0` of a decimal takes about 12 times as long as on 08b98cd, `d * 0.001` six times, and `d::float8` two to three times | [N](bugs/fixed/N-a-decimal-is-slow-to-become-a-float.md#cost) |
| The manifest's copy has a new field if the store has written it again, which takes a reading of the bucket's clock | [N](bugs/fixed/N-a-crashed-store-is-taken-for-a-backup.md) |
| A damaged file that no checkpoint listed stays in `data/` after a recovery | [N](bugs/fixed/N-a-sound-copy-of-a-recent-file-is-deleted.md#cost) |

## The fixes since 040acfe7

040acfe7 was timed against 7104419b. That commit was rebased afterwards: it is f26d17c1 with the changes of b6a534fd and 0fef8b89, and a small one to the description of Elasticsearch's root.
**A live record takes 6% more CPU, and the p99 of three of the four everyday classes of query is 19 to 32% longer.** Those ranges do not overlap. The cause was not looked for.
The medians of everyday queries are within 6 ms, and those of acks within 8 ms. Stored bytes, which leave out the ids of records, and `stratum ingest` are about the same.
No query failed, and no checked answer was wrong or stale. About a quarter of `dense`'s 1,880 answers a run were checked.

The commits took turns, the older first, three runs each, on a virtual machine of 32 cores that ran nothing else. Both were built with
`cargo build --release --locked --workspace --bin stratum --bin stratum-lab`, and the newer `stratum-lab` drove both, with `--binary`. A run is these at once:

    taskset -c 0-9 stratum-lab bench --preset ingest --records 3M --span 1h --rate 250k --cores 6 \
        --duration 50s --settle-max 12s
    taskset -c 10-19 stratum-lab bench --benchmark dense --records 5M --span 7m --rate 25k --cores 6 \
        --duration 50s --timeout 15s --alone 0 --check-each 2 --settle-max 12s
    taskset -c 20-23 stratum-lab acks --warm-up 15s --duration 60s
    taskset -c 28-31 stratum ingest app.log

The last loads a million JSON lines into `stratum serve --memory 8GiB`, on an empty folder and the same four cores. The file is a new one, so its seconds cannot be compared with those above.
A cell has the median and the range. A change is given only where the new median lies outside the old range, and is bold where the ranges do not overlap either.

| | 040acfe7 | 7104419b | change |
|---|--:|--:|--:|
| **Ingest, 250,000 records/s** | | | |
| µs of CPU a live record, with compaction | 16.18 (15.79–16.25) | 17.15 (16.54–18.43) | **+6%** |
| ack p50, ms | 539 (531–553) | 546 (531–559) |  |
| ack p99, ms | 962 (959–1,005) | 998 (954–1,006) |  |
| PUTs | 2,572 (2,524–2,587) | 2,545 (2,493–2,561) |  |
| largest node, MB | 1,769 (1,500–1,920) | 1,649 (1,618–1,826) |  |
| history: bytes a record | 58.75 (58.64–58.75) | 58.87 (58.67–58.91) | +0.2% |
| history: µs of CPU a record | 14.9 (14.3–18.2) | 13.7 (12.5–14.4) | −8% |
| **`dense`, 200 people, 25,000 records/s** | | | |
| one term: p50, ms | 132 (131–133) | 136 (134–140) | **+3%** |
| one term: p99, ms | 352 (332–369) | 463 (408–493) | **+32%** |
| one service: p50, ms | 123 (119–129) | 125 (124–127) |  |
| one service: p99, ms | 302 (271–333) | 330 (291–401) |  |
| rows: p50, ms | 198 (197–207) | 202 (201–217) |  |
| rows: p99, ms | 450 (443–479) | 534 (502–584) | **+19%** |
| needles: p50, ms | 135 (134–144) | 141 (136–142) |  |
| needles: p99, ms | 297 (282–307) | 372 (328–412) | **+25%** |
| scans: p50, ms | 247 (245–277) | 264 (241–269) |  |
| scans: p99, ms | 810 (432–816) | 714 (466–809) |  |
| ack p50, ms | 258 (253–260) | 266 (264–272) | **+3%** |
| ack p99, ms | 592 (571–608) | 628 (572–648) | +6% |
| PUTs | 2,260 (2,248–2,274) | 2,200 (2,159–2,260) | −3% |
| nodes' cores in use | 3.10 (3.03–3.24) | 3.23 (3.14–3.49) |  |
| largest node, MB | 875 (868–1,061) | 1,073 (990–1,095) | +23% |
| history: bytes a record | 52.59 (52.34–52.74) | 52.43 (52.36–52.48) |  |
| history: µs of CPU a record | 13.7 (12.3–15.3) | 13.1 (12.0–13.2) |  |
| **`acks`, 10 requests/s** | | | |
| ack p50, ms | 196 (188–197) | 191 (181–195) |  |
| ack p99, ms | 496 (469–497) | 469 (418–498) |  |
| dollars a month for requests | 445 (441–452) | 451 (441–453) |  |
| **`stratum ingest`, a million JSON lines** | | | |
| seconds | 5.3 (4.7–5.5) | 5.2 (4.7–5.3) |  |
| the command's own CPU, s | 7.8 (6.8–7.9) | 7.6 (7.0–7.8) |  |
| the node's CPU, s | 5.2 (4.1–5.3) | 5.0 (4.0–5.0) |  |

Each everyday class was asked 300 to 620 times a run, so its p99 is its fourth to seventh longest wait.
Not timed: alerts with late rows, the longer-lived ids past 12 hours, `/values` on its own, and the other commits after f26d17c1.

### Up to 746b3c5d

040acfe7 was then timed against 746b3c5d, so these figures include the costs above.
**On `dense`, the p99 of acks is 23% longer, and that of a search for one term 21%.** Only those two pairs of ranges do not overlap. The cause was not looked for.
The median ack is 4 to 5% later under ingest and on `dense`, and no later in `acks`. The medians of everyday queries are within 7 ms. Stored bytes, PUTs, GETs and memory are about the same.
No query failed, and no checked answer was wrong or stale. About a quarter of `dense`'s 1,880 answers a run were checked.

A live record probably takes more CPU: the median is 12% higher, and the three pairs of runs gave 15%, 12% and 3% more. The median of `stratum ingest` is 17% longer, and its pairs gave 0%, 19% and 3%.
Both medians lie within the old range. The ranges are wide, since both commits took more CPU in their third run. In 040acfe7's, the virtual machine's cores waited 10 s in all for their host, and in the other runs 0.2 to 4.4 s.

The method, the commands and the table's rules are those above, with three runs each and 746b3c5d's `stratum-lab`. The file of a million lines is again a new one. GETs include those of compaction.

| | 040acfe7 | 746b3c5d | change |
|---|--:|--:|--:|
| **Ingest, 250,000 records/s** | | | |
| µs of CPU a live record, with compaction | 16.41 (15.59–18.65) | 18.34 (17.93–19.22) |  |
| ack p50, ms | 536 (534–560) | 561 (552–577) | +5% |
| ack p99, ms | 958 (953–1,009) | 1,011 (972–1,065) | +6% |
| PUTs | 2,587 (2,572–2,606) | 2,563 (2,534–2,594) | −1% |
| GETs | 1,866 (1,820–1,899) | 1,866 (1,847–1,875) |  |
| largest node, MB | 1,495 (1,369–1,721) | 1,511 (1,496–1,756) |  |
| history: bytes a record | 58.2 (58.0–58.6) | 58.2 (58.0–58.3) |  |
| history: µs of CPU a record | 14.9 (13.2–16.4) | 14.2 (13.3–15.4) |  |
| **`dense`, 200 people, 25,000 records/s** | | | |
| one term: p50, ms | 131 (127–145) | 133 (132–134) |  |
| one term: p99, ms | 364 (308–399) | 440 (436–517) | **+21%** |
| one service: p50, ms | 123 (120–132) | 130 (122–130) |  |
| one service: p99, ms | 274 (239–325) | 315 (300–383) |  |
| rows: p50, ms | 199 (192–209) | 204 (202–211) |  |
| rows: p99, ms | 478 (424–523) | 490 (467–568) |  |
| needles: p50, ms | 144 (129–145) | 141 (136–141) |  |
| needles: p99, ms | 328 (281–349) | 324 (307–342) |  |
| scans: p50, ms | 233 (228–298) | 277 (253–281) |  |
| scans: p99, ms | 806 (329–815) | 587 (529–814) |  |
| ack p50, ms | 259 (256–268) | 269 (265–284) | +4% |
| ack p99, ms | 567 (564–612) | 697 (663–731) | **+23%** |
| PUTs | 2,244 (2,180–2,257) | 2,246 (2,168–2,263) |  |
| GETs | 131,828 (115,514–133,406) | 121,229 (119,934–130,269) |  |
| nodes' cores in use | 3.15 (2.99–3.65) | 3.45 (3.43–3.59) |  |
| largest node, MB | 942 (777–1,152) | 997 (926–1,080) |  |
| history: bytes a record | 52.5 (52.4–52.8) | 52.8 (52.5–53.0) |  |
| history: µs of CPU a record | 13.5 (13.4–13.8) | 13.2 (12.1–14.9) | −2% |
| **`acks`, 10 requests/s** | | | |
| ack p50, ms | 192 (190–198) | 189 (184–201) | −2% |
| ack p99, ms | 497 (471–571) | 479 (473–485) |  |
| dollars a month for requests | 442 (441–446) | 444 (440–451) |  |
| **`stratum ingest`, a million JSON lines** | | | |
| seconds | 5.0 (5.0–6.5) | 5.9 (5.0–6.7) |  |
| the command's own CPU, s | 7.3 (7.2–9.0) | 8.4 (7.3–9.2) |  |
| the node's CPU, s | 5.44 (5.27–5.64) | 6.25 (5.11–6.40) | +15% |

Not timed: purges, alerts, recoveries, and the commits after 746b3c5d.

### From 46e06746 to 9eff9212

These commits change each poll of a query, the admission of writes, the receipts of ids and each commit of logs.
**On idle cores, `overload` failed in two of six runs of 9eff9212, and in one of six of 46e06746.** So [that bug](bugs/N-acks-fall-under-overload.md) stays open.
On `dense`, the largest node takes 17% more memory. No other pair of ranges there lies apart. The cause was not looked for.

The commits took turns, the older first, three runs each with no warm-up, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. Its cores waited 0.7 to 1.6 s a run for their host.
Both were built with `cargo build --release --locked --workspace --bin stratum --bin stratum-lab`, and each was driven by its own `stratum-lab`. Those differ only in how the checker judges a missing trace. A run is these at once:

    taskset -c 0-7 stratum-lab check --scenario overload --duration 60s --seed 8471      # then 8473 and 8475
    taskset -c 22-29 stratum-lab check --scenario overload --duration 60s --seed 8472    # then 8474 and 8476
    taskset -c 10-19 stratum-lab bench --benchmark dense --records 5M --span 7m --rate 25k --cores 6 \
        --duration 50s --timeout 15s --alone 0 --check-each 2 --settle-max 12s

So each had cores of its own, but shared the machine's memory and caches with the others. Every run follows, and each ran to its end. Rates are thousands of records a second.

| seed | 46e06746: peak | under overload | share | 9eff9212: peak | under overload | share |
|---|--:|--:|--:|--:|--:|--:|
| 8471 | 126 | 112 | 89% | 143 | 118 | 82% |
| 8472 | 124 | 118 | 95% | 123 | 99 | **79.9%, failed** |
| 8473 | 123 | 119 | 97% | 111 | 116 | 105% |
| 8474 | 152 | 114 | **75%, failed** | 125 | 117 | 93% |
| 8475 | 111 | 102 | 92% | 121 | 88 | **73%, failed** |
| 8476 | 102 | 118 | 116% | 109 | 112 | 102% |

The failures broke `OverloadRate` alone. No node passed 792 MiB of its 1,024. In each run of either commit 512 to 575 of the checker's queries failed, in ways that it allows, and 271 to 472 answers were checked.
The median rate under overload is 116,000 before and 114,000 after. The older commit failed by a high peak. The newer failed by the two lowest rates of the twelve, and six runs each cannot tell whether that is chance.

On `dense` no query failed, and no checked answer was wrong or stale. About a quarter of its 1,880 answers a run were checked. The table's rules are those above.

| `dense`, 200 people, 25,000 records/s | 46e06746 | 9eff9212 | change |
|---|--:|--:|--:|
| one term: p50, ms | 137 (136–140) | 135 (131–140) | −1% |
| one term: p99, ms | 398 (376–441) | 408 (351–420) |  |
| one service: p50, ms | 129 (123–129) | 124 (120–130) |  |
| one service: p99, ms | 328 (248–428) | 287 (271–325) |  |
| rows: p50, ms | 203 (197–205) | 205 (189–205) |  |
| rows: p99, ms | 519 (426–567) | 465 (437–538) |  |
| needles: p50, ms | 144 (131–144) | 139 (133–140) |  |
| needles: p99, ms | 327 (277–407) | 308 (295–330) |  |
| scans: p50, ms | 293 (256–301) | 281 (225–281) |  |
| scans: p99, ms | 814 (610–816) | 809 (449–810) |  |
| ack p50, ms | 275 (270–283) | 276 (272–287) |  |
| ack p99, ms | 631 (630–640) | 648 (583–672) | +3% |
| PUTs | 2,212 (2,195–2,229) | 2,192 (2,183–2,264) | −1% |
| nodes' cores in use | 3.62 (3.35–3.63) | 3.43 (3.20–3.72) |  |
| µs of CPU a live record, with the queries' | 147 (136–147) | 140 (130–152) |  |
| largest node, MB | 927 (923–993) | 1,082 (1,044–1,109) | **+17%** |
| history: µs of CPU a record | 14.4 (13.4–14.9) | 13.3 (13.0–14.5) | −8% |

Not timed: ingest alone, `acks`, `stratum ingest`, the commits from 746b3c5d to 46e06746, and those after 9eff9212.

### From 040acfe7 to 1e7b3567

Release 0.2, which is 040acfe7, was timed against 1e7b3567, "Judge resends of dropped logs by when they were stored", before that commit was rebased, as c34d5823. So these figures include the costs of all the fixes since the release, up to that commit.
**Under ingest, the p99 of acks is 3% longer.** Only that pair of ranges lies apart. On `dense` it is 5% longer, and the ranges barely overlap. In `acks` it is 11% longer, within the old range.
The medians of everyday queries are 2 to 8 ms shorter. CPU and bytes for a record, PUTs, GETs and the largest node are about the same.
The longer p99s of queries, the dearer live record and the larger node of the timings above did not show. The cause was not looked for, and three runs each cannot tell a change of a few percent from chance.
In all six runs no query failed, no write was retried, and no checked answer was wrong or stale. About a quarter of `dense`'s 1,880 answers a run were checked.

The method and the table's rules are [those above](#the-fixes-since-040acfe7), with three runs each, no warm-up, and 1e7b3567's `stratum-lab`. A run is the first three of those commands at once, without `stratum ingest`.
The virtual machine's 32 cores (AMD EPYC) waited 3.3 s in all for their host in 040acfe7's second run, and 0.3 to 0.9 s in the others. Every run ended, and each cell has all three: the median, the least and the most.

| | 040acfe7 | 1e7b3567 | change |
|---|--:|--:|--:|
| **Ingest, 250,000 records/s** | | | |
| µs of CPU a live record, with compaction | 17.46 (16.22–17.65) | 17.20 (16.86–17.32) |  |
| ack p50, ms | 545 (543–550) | 552 (539–554) | +1% |
| ack p99, ms | 971 (951–976) | 1,001 (980–1,041) | **+3%** |
| PUTs | 2,572 (2,571–2,658) | 2,569 (2,550–2,637) | −0.1% |
| GETs | 1,881 (1,856–1,903) | 1,894 (1,868–1,924) |  |
| largest node, MB | 1,565 (1,465–1,782) | 1,604 (1,505–1,842) |  |
| history: bytes a record | 58.64 (58.60–58.73) | 58.61 (58.58–58.85) |  |
| history: µs of CPU a record | 14.6 (13.8–16.7) | 14.1 (12.9–14.9) |  |
| **`dense`, 200 people, 25,000 records/s** | | | |
| one term: p50, ms | 138 (134–138) | 130 (128–134) | −6% |
| one term: p99, ms | 408 (374–432) | 377 (328–399) |  |
| one service: p50, ms | 125 (125–126) | 123 (122–126) | −2% |
| one service: p99, ms | 287 (274–289) | 268 (263–297) | −7% |
| rows: p50, ms | 200 (197–204) | 196 (190–206) | −2% |
| rows: p99, ms | 517 (455–542) | 467 (431–489) |  |
| needles: p50, ms | 137 (134–142) | 134 (134–136) |  |
| needles: p99, ms | 312 (307–321) | 318 (289–321) |  |
| scans: p50, ms | 268 (267–274) | 238 (220–276) | −11% |
| scans: p99, ms | 809 (808–821) | 808 (483–815) |  |
| ack p50, ms | 264 (251–270) | 269 (263–272) |  |
| ack p99, ms | 588 (581–614) | 615 (613–654) | +5% |
| PUTs | 2,215 (2,199–2,246) | 2,218 (2,157–2,221) |  |
| GETs | 128,394 (126,144–129,812) | 128,515 (112,707–133,730) |  |
| nodes' cores in use | 3.38 (3.20–3.39) | 3.25 (3.18–3.27) |  |
| largest node, MB | 954 (880–975) | 953 (786–995) |  |
| history: bytes a record | 52.49 (52.17–52.58) | 52.42 (52.40–52.43) |  |
| history: µs of CPU a record | 12.6 (12.3–14.5) | 13.2 (12.2–13.8) |  |
| **`acks`, 10 requests/s** | | | |
| ack p50, ms | 191 (180–203) | 201 (184–207) |  |
| ack p99, ms | 452 (446–538) | 500 (466–525) |  |
| dollars a month for requests | 444 (439–447) | 441 (440–445) |  |

Not timed: `stratum ingest`, overload, purges, alerts, recoveries, and the commits after 1e7b3567.
