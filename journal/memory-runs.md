# Runs against the bounds on memory

What [the fixes of group M](bugs/README.md) had still to show. "Now" is 62a37f9 with the fixes for [large queries](bugs/fixed/N-large-queries-are-refused.md), [small nodes](bugs/fixed/N-small-node-answers-fewer.md)
and [the smallest](bugs/N-smallest-node-passes-its-memory.md). **The machine's 32 cores had a load average of 240 to 460 throughout,** so a run's nodes had 0.9 to 1.7 cores in all. Sizes and refusals mean what they say. Waits do not.

## Crowds

`stratum-lab bench --duration 60s --timeout 30s --alone 0 --check-each 2 --settle-max 25s`: 200 people, and 25,000 records a second. `wide` had 3M records and one node. `dense` had two nodes, with 10.5M records
on those of 8 GiB and 5M on those of 1 GiB. A node's size is its resident memory with its workers', read twenty times a second. Each row is one run, and no checked answer was wrong.

| | commit | largest node, MiB | everyday queries failed | scans failed | traces by id and errors by service failed |
|---|---|--:|--:|--:|--:|
| `wide`, 1 GiB | e3ae1b8 | 745 | 132 of 554 | 19 of 23 | 0 |
| | | 714 | 145 of 540 | 20 of 23 | 2 |
| | 62a37f9 | 740 | 161 of 544 | 18 of 23 | 2 |
| | now | 828 | 132 of 573 | 22 of 27 | 0 |
| | | 850 | 193 of 543 | 22 of 25 | 0 |
| `wide`, 8 GiB | e3ae1b8 | 2,056 | 92 of 1,456 | 2 of 69 | 0 |
| | now | 2,292 | 95 of 1,352 | 2 of 60 | 0 |
| `dense`, 1 GiB | e3ae1b8 | 597 | 33 of 774 | 20 of 35 | 0 |
| | | 550 | 104 of 606 | 23 of 31 | 0 |
| | now | 588 | 84 of 655 | 25 of 33 | 0 |
| | | 589 | 171 of 577 | 23 of 29 | 0 |
| `dense`, 8 GiB | e3ae1b8 | 2,066 | 38 of 1,131 | 0 of 57 | 0 |
| | 62a37f9 | 2,122 | 55 of 1,028 | 1 of 53 | 0 |
| | now | 2,540 | 64 of 1,232 | 0 of 65 | 0 |
| day thirty, 8 GiB | now | 4,053 | 115 of 981 | 2 of 49 | 0 |

**No node passed its memory, and no query was refused.** Every everyday query that failed ran out of its 30 s, and every scan had shown nothing in 10 s.
**But more ran out of time than at e3ae1b8** in five of the six pairs. With so little processor, dearer writes leave less for merges: `dense` on 1 GiB ended with 544 and 904 files, against 234 and 739.

Day thirty was `stratum-past` on two nodes, with its full catalog of 1.25M data files, but with `--burst 100ms` and 3M real records, where [the documented run](benchmark-runs.md#day-thirty) has 1 s and 38M.
So its summaries are smaller than those with which a node once reached 9.3 GB.

## Large queries

A query node of 1 GiB, over 6M of the lab's records. Each query was asked alone two or three times, and then the first three by twenty people at once.

| | alone, 62a37f9 | alone, now | twenty, 62a37f9 | twenty, now |
|---|---|---|---|---|
| p95 of each operation | 200 | 200 | 6 answered, 14 refused | 20 answered |
| distinct traces by service | 200 | 200 | 20 answered | 20 answered |
| patterns | 400 | 200 | 4 answered, 16 refused | 1 answered, 19 out of time |
| the commonest bodies | 200, at 710 MiB | 200, at 616 MiB | | |
| the same in SQL, with distinct hosts | 200 or 429, at 791 MiB | 200, at 405 MiB | | |

Answers were equal wherever both commits gave one. With twenty at once the node peaked at 934 MiB. A node of 512 MiB answers the first four alone, and peaks at 346.

## Stores that e3ae1b8 poisoned

That commit stored each of [M01](bugs/fixed/M01-one-export-kills-every-compactor.md)'s exports with no compactor running. Then a new compactor settled the store.
Three counts, in all, by service and by a scan of the bodies, each gave the number of records sent.

| export | records | `--memory`, MiB | peak | objects set aside |
|---|--:|--:|--:|--:|
| 900,000 services | 900,000 | 1,024 | 883 | 0 |
| lines of 1 MB | 2,080 | 1,024 | 740 | 0 |
| 3,600 days | 3,600 | 512 | 307 | 0 |
| random words | 30,000 | 512 | 208 | 0 |
| long templates | 114,000 | 256 | 147 | 1 |
| large resources | 960 | 512 | 48 | 1 |

## Why the largest node grew

It is [300 to 500 MB larger under ingest](cost-of-fixes.md). With each role on a node of its own, 4M records gave these peaks, in MiB:

| | leader | its cached ids | ingester | compactor |
|---|--:|--:|--:|--:|
| e3ae1b8 | 239 | 31 | 1,412 | 1,185 |
| 62a37f9 | 349 | 72 | 1,485 | 1,260 |

The leader grew most. It caches 19 bytes of ids for each record where it cached 8, since [ids are wider](record-ids.md), and that would be 200 MB over the 20M records of that run.
The cache has a budget of its own, within an eighth of `--memory`, so it was left as it is. On `dense` the ids explain only 20 MB, and the rest is not explained.
