# Half an hour at the full rate

[The earlier runs on real machines](real-machines.md) lasted five minutes at most. These had three questions, written beforehand. All figures are measured, once each, unless they are marked.

| question | answer |
|---|---|
| Do the targets hold for 30 minutes at 1.9M records a second, with 200 people, 200 dashboards and 3,000 alert rules? Is everything level? | **No.** Waits miss their targets from the start, and grow. Ingest [collapsed at the turn of the hour](#the-turn-of-the-hour). [With a fix](#the-half-hour-again-with-the-fix) it held, but queries took tens of seconds. Nothing was lost, and no checked answer was wrong |
| Do people get a p99 of 1 s when ingest triples and a third of every role is destroyed? | **No.** A quarter of their queries failed, and [ingest did not recover](#the-storm) |
| Do twice the query nodes serve twice the crowd? | [Yes, in the two minutes in which no machine was slow](#twice-the-nodes-and-twice-the-crowd) |

## The machines

They were virtual (AMD EPYC, without AVX-512), with 360 cores in all. Their network is a tunnel that takes CPU, and gives a machine about 400 MB/s. The server was built with frame pointers.

| | machines | cores each | flags |
|---|--:|--:|---|
| writers, as [for a lost zone](../docs/sizing.md#losing-a-zone) | 12 | 8 | `--memory 16GiB` |
| catalog: a leader, and eight shards of ids on the other five | 6 | 6 | `--memory 8GiB` |
| query | 6 | 4, and 3 more for the bucket's router | `--memory 8GiB --cache-size 2GiB --slow-query 0s` |
| shards of the bucket | 64 | 2 (the first had 4) | `--dir`, on the machine's disk |
| senders; the crowd | 6; 1 | 8 | |

    RATE=0 PEOPLE=0 bench/machines.sh crowd --duration 1s --settle-max 20s --keep kept    # the history
    bench/machines.sh rules
    bench/machines.sh crowd --warm-up 30s --duration 30m --settle-max 2s --check-each 1 --retry-for 20m --keep kept

**The bucket went on disks.** A machine has 24 GB of disk whatever its cores, so that took 130 cores, where 1 TB of memory would have taken 256. No shard waited over 4% of a core for its disk.
Ids have only 16 folders, so the router now spreads them by name. A listing asks all 64 shards and waits for the slowest, which is harsher than S3.

## A false start: the history was too thin

The first try had the earlier runs' history of 10M records over 29 days. The worst class's p99 rose from 1.8 s in the first minute to 16 s in the seventh, and by the eighth most panels failed. The hosts were quiet.
A count of one term in all services took 0.2 s of CPU at first, and 1.2 s after four minutes.

| guess | |
|---|---|
| The window was full, so rounded searches scanned the newest rows | Wrong. It was at its cap, but the dear queries all had `summary_periods_scanned`, and those that ended in the past did too |
| **At four records a second the month gets no summaries** (`summary/src/builder/worth.rs`) | Right. So a count scanned all of the month in its range, up to 400 MB. One live record in 200 is up to an hour late and fell into that gap too, so the cost grew with each minute |

The try was ended after nine minutes, unchecked. Four scans that were asked by hand add to its sixth and seventh minutes. **The third to fifth runs had the same kind of month,** which is the likeliest cause of the rise that the fifth could not explain.
The history is now 60M records over two hours, which summaries answer. So these runs have no month behind them: five ranges in nine cover all that is stored, and it is under three hours.

The server keeps a narrow weakness: late rows that land in times too thin for summaries are scanned by every count of a term over those times.

## The half hour

Commit 30772837. The waits are people's, by the minute in which the answer came. Until minute 22 the hosts withheld a mean of 0.8 of the query machines' 42 cores, 1.0 of the writers' 96 and 1.1 of the catalog's 36. Single machines lost up to 2.2.

| minute | records/s | ack p50, p99 ms | one term: p50, p99 ms | rows: p50, p99 ms | panels: p50, p99 s | files | backlog |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 1.90M | 634, 1,167 | 180, 1,003 | 669, 2,016 | 1.9, 7 | 1,947 | 1,322 |
| 2 | 1.90M | 637, 1,198 | 129, 707 | 463, 1,731 | 0.4, 3 | 2,746 | 1,705 |
| 5 | 1.90M | 660, 1,207 | 198, 1,103 | 788, 2,785 | 4.5, 11 | 4,011 | 2,222 |
| 10: a query machine lost 1.8 cores | 1.90M | 733, 2,244 | 320, 4,639 | 1,300, 6,899 | 2.4, 13 | 5,266 | 2,626 |
| 15 | 1.90M | 726, 1,276 | 214, 1,251 | 949, 4,154 | 1.6, 11 | 6,820 | 2,532 |
| 20: a registrar's lost 2.2 | 1.88M | 831, 3,343 | 376, 4,336 | 1,558, 28,892 | 9.7, 7% fail | 8,297 | 2,853 |
| 22 | 1.89M | 828, 2,408 | 364, 2,447 | 1,435, 18,512 | 4.9, 16 | 9,187 | 3,228 |
| 23: the hour has turned | 1.69M | 855, 10,903 | 588, 4,347 | 1,758, 9,721 | 7.8, 23 | 12,606 | 1,548 |
| 25 | 0.94M | 4,239, 33,504 | 5,409, 24,378 | 5,800, over 1% fail | most fail | 18,166 | 1,279 |
| 26 to 30 | 0.24 to 0.37M | minutes | | | | 30,479 | 945 |

Over the whole run, the p99s were 7.4 s for one term, 6.8 for one service, 12.5 for rows and 10.2 for a trace or an id. 18 of people's 59,841 everyday queries failed, and 5% of the panels' loads.
**None of about 18,000 checked answers was wrong, and the final count of 3,000,944,699 was exact,** by service and signal. That needed [a trick](#retries-that-never-end). The rules were evaluated 100 times a second, as is due, and none failed. Nothing checked what they concluded.

| until minute 22 | | level? |
|---|---|---|
| the writers' CPU | 57 cores, or 30 µs a record, against a target of 18. It began at 51 | nearly |
| memory | 3.1 to 3.6 GB a writer, and 0.3 for the leader. A query node grew from 4.1 to 4.8 | all but the query nodes' |
| the registrars' uploads | 117 MB/s, where release 0.3 made over 400. The target was 115 | yes |
| **the registrars' GETs** | 170 a second in minute 1, 2,100 in minute 10 and 4,300 in minute 22 | **no:** [KN133](bugs/fixed/KN133-registrars-read-more-each-minute.md) |
| files | 330 more each minute, since an hour settles only at its end. The debt stayed under a second | no |
| the query nodes' CPU | 16 of their 24 cores were busy in minute 2, and 22 from minute 12 on | they are full |
| the bucket | 280 PUTs and 875 MB a second. Of that, 64 bytes a record stay as data and summaries, 11 as timelines and 37 as ids | yes |

| where the CPU went, in minute 8 | |
|---|---|
| a query node's four cores | 41% in the front's threads, 23% in the back's, 9% in transfers, 12% idle, and 10% in the tunnel. Zstandard's sequences alone were 15%, and building the window 8% |
| a writer's eight | 45% merging, 16% ingesting and 26% idle. No function had over 4% |

The slowest twentieth of people's queries spent 30 to 70% of their time in the queue for a core. Of the pages of newest rows that name no service, 3% became large. The worst read up to 7,300 row groups and 2.2 GB, in 19 s of CPU, for 1,300 rows of one word.

## The turn of the hour

No earlier run had crossed one at this rate. Three faults followed each other. The first and the last were read from the code and the metrics, and have no test.

1. **The finished hour was cut into tiny files** ([KN131](bugs/fixed/KN131-a-dense-hour-is-cut-into-tiny-files.md)). In the first minute there were 4,800 more files, and the writers uploaded a quarter more. Flushes slowed, some PUTs timed out, and a few hundred requests were stored without their senders being told.
2. **Those retries shut out all other writes.** Each waited 20 s for its stored rows to be verified, and meanwhile its whole batch counted as in flight. So each writer refused 185 requests a second and finished one flush in eight seconds, with half of its cores idle. Commit 7529dfd1 fixed that.
3. **The retries themselves never ended** ([KN132](bugs/fixed/KN132-wide-retries-are-never-acknowledged.md)).

Our first guess was that the tunnel was full. But a round trip took 22 ms, and the shards and the registrars were idle.

### Retries that never end

Two minutes after the last new record, the store had settled from 33,768 files to 889. Yet 457 requests were still being sent again, and in the last minute that was watched no log request was acknowledged.
The benchmark counts only once all is acknowledged, so **the writers were stopped, and a stub answered those requests with a 200.** The count then had to hold each of their records exactly once, and did. Their waits are understated.

## The half hour again, with the fix

Commit 7529dfd1, with the same commands and sizes, and the hour again ending with minute 22. Four writers, two catalog nodes and four query nodes were other machines.

| minute | records/s | ack p50, p99 ms | one term: p50, p99 ms | rows: p50, p99 ms | panels: p50, p99 s | files | backlog |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 2 | 1.90M | 631, 1,177 | 131, 690 | 415, 1,796 | 0.5, 4 | 2,729 | 1,674 |
| 5 | 1.90M | 659, 1,247 | 188, 1,196 | 799, 1,948 | 2.5, 8 | 3,822 | 2,092 |
| 13 | 1.90M | 720, 1,592 | 259, 1,426 | 1,067, 4,298 | 4.9, 11 | 6,411 | 2,747 |
| 15: PUTs are timing out | 1.93M | 827, 4,116 | 1,204, 6,504 | 2,536, 21,633 | 12.7, 6% fail | 7,195 | 3,025 |
| 18 | 1.47M | 2,951, 23,757 | 4,658, 21,407 | 6,538, 25,785 | most fail | 8,172 | 3,298 |
| 19 | 2.29M | 5,366, 33,150 | 7,231, over 1% fail | 8,136, over 1% fail | most fail | 9,782 | 4,731 |
| 25: the hour has turned | 1.90M | 1,170, 2,658 | 2,539, 12,320 | 4,430, 22,080 | most fail | 21,512 | 6,462 |
| 30 | 1.89M | 1,603, 4,117 | 5,083, 25,106 | 7,792, 57,137 | most fail | 28,757 | 9,172 |

**Ingest averaged 1.90M a second, and caught up after a stall. So the fix works, but the cluster never became healthy again.** From minute 14 to 20, four to thirteen PUTs a second failed, against 0.3 before.
Hosts were taking half of a shard's two cores then, which is the likeliest cause (guessed). That left retries of stored requests, and again they never ended. To the last minute the writers read 1.4 GB and made up to 13,000 HEADs a second for them.
The writers' machines were busy on 87 of 96 cores, where they had used 62. The registrars' GETs rose to 12,800 a second, and the backlog tripled. The end of the hour made its tiny files as before.

Over the whole run, the p99s were 20.5 s for one term, 14.7 for one service, 30.6 for rows and 16.7 for a trace or an id. 140 of people's 48,050 everyday queries failed, and 35% of the panels' loads.
A stub had to answer the last 385 requests. **The total of 3,546,949,768 records was exact.** There was no time to check its other answers.

## The storm

Commit 7529dfd1, which has the fix, on a store with five minutes of the full rate. An hour-old backlog began at 0:36. At 1:48 ingest tripled, and four writers, two query nodes and two catalog nodes were destroyed, the leader among them. At 4:12 the surge ended.

    bench/machines.sh crowd --preset storm --duration 6m --settle-max 5s --check-each 1 --retry-for 30m --keep kept

| minute | records stored a second | people's everyday queries that failed | one term: p50 s | panels that failed |
|--:|--:|--:|--:|--:|
| 1 | 2.4M | none | 0.6 | none |
| 2 | 1.9M | 8% | 8.0 | 83% |
| 3 | 1.1M | 29% | 19.1 | 99% |
| 4 | 0.61M | 23% | 19.6 | 98% |
| 5 | 0.26M | 6% | 7.4 | 95% |
| 6 | 0.19M | 1% | 3.3 | 91% |

Another node led within 3 s, and writes resumed in about 13. **Then they fell, and went on falling after the surge had ended.** The backlog alone had already stalled the queries.
The writer that was looked at received 356 MB/s, about all that its tunnel carries: 158 to verify retries, and most of the rest as requests that it then refused. The registrars made 14,000 GETs a second.

This is harsher than [the storm on one machine](../docs/benchmarks.md#the-storm). Each of six senders holds as much as that one does, so up to 49,000 requests were being tried at once, and one sender ran out of file descriptors. A faster network might have coped.
The senders could not finish, so **the run was abandoned with no count, and no answer checked.**

## Twice the nodes and twice the crowd

Commit 30772837, on a new store, with twelve query nodes, 400 people and 400 dashboards. The dashboards are still 20 different ones, which is kind. Beside it are the same minutes of the half hour.

| minute | six nodes: rows' p50, p99 ms | twelve | the most that a host withheld from one of the twelve, of 7 cores |
|--:|--:|--:|--:|
| 1 | 669, 2,016 | 603, 9,549 | 4.0 |
| 2 | 463, 1,731 | 669, 8,035 | 3.8 |
| 3 | 573, 2,705 | 844, 5,189 | 3.5 |
| 4 | 825, 4,500 | 656, 2,637 | 1.2 |
| 5 | 788, 2,785 | 575, 1,839 | 0.9 |

With healthy machines they served twice the queries, a little sooner. **One node at half its speed put every class's p99 at 4 to 11 s for three minutes,** where the aim is 1 s within ten seconds.
One query failed, none of about 8,300 checked answers was wrong, and the final count was exact.

## Where the replay is too kind

[The main benchmark](true-rate.md) gives 1.3 s. Its first minutes here gave 1.7 to 2.7 s, and later ones 4 s and more. The replay was not changed.

| | |
|---|---|
| It ends after 70 s | By minute 15 a range of 15 minutes is dense throughout and lies in thousands of files. The median page took twice as long as in minute 2. A third of all scans were given up |
| It never meets the end of an hour | That is the compactors' and the catalog's worst moment |
| Its writes are recorded | No retry, refusal or registrar can disturb them, or the queries |
| Its network is free | Here the server got 17 of the 24 cores on average, and the kernel and the tunnel about 4. Real network cards would take less |
| Its nodes are equally fast | Each time that a host slowed one machine, every class's p99 rose severalfold |

It is harsher in one way: it has a month of catalog and summaries, which these runs lack.
