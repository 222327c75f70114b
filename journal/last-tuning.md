# The last tuning: one change kept, and what was left out

**The problem.** [The last account at full size](time-after-the-scheduler.md#what-stands-in-the-way-of-500-ms) named four obstacles to 500 ms. No recording of that size was at hand, so a change was kept only if it could not alter an answer and its gain was plain from CPU time.

**The result.** Planning the slowest spans of all services is much cheaper for each file of many services. **Its effect on the main number was not measured here.** The other three obstacles remain.

Figures are **(m)** measured, **(c)** computed or **(g)** guessed.

## The slowest spans: share the places

Summaries give such a page some thousands of *places*: for each service, the periods in which a slow span may lie. [Its profile](pages-at-full-size.md#the-slowest-spans-on-one-thread) showed them being walked and copied for each file, in the one task that plans the page.
The roofline is a few binary searches for a file, and one pass over its places if it goes to a peer.

| the change, in `plan/src/summaries/located.rs` | µs for one file (m) | of 2,990 services | of 300 | of 10 |
|---|---|--:|--:|--:|
| The lists of each 32 neighbouring services are merged once | to rank it (`bound_in`) | 182 → 5.4 | 11 → 1.3 | 0.5 → 0.5 |
| | to rank its row groups (`of_any`) | 1,015 → 18 | 52 → 7.3 | 1.4 → 1.7 |
| Files share the lists, which are cut only when they are sent | to list it (`of_file`) | 3,160 → 0 | 178 → 0 | 3.9 → 0 |
| | to copy and encode that for its home | 1,369 → 862 | 125 → 81 | 2.8 → 2.5 |
| A home merges no lists, and sorts none that are in order | to decode it there | 3,740 → 1,109 | 238 → 122 | 6.3 → 3.3 |

These are medians of three rounds of a small program that had both versions, run in turn on a busy machine. It had 3,000 services with 10,500 made-up places, and the encoder was lightly optimized. Both versions sent the same bytes.
A file of all services cost the planning task 4.4 ms, and now costs it 0.02 (c). What remains, the encoding, is in one task for each home. A page that took 400 ms on one thread would be explained by ninety such files, but how many it really opens was not counted.

**What is left.** A home is still sent 148 kB for such a file (m), most of it about services whose spans cannot be among the slowest. Sending the places once for each call would remove that, and change the calls between nodes.

## The kernel's run queue: nothing was kept

A scan's thread starts a poll whenever fewer queries are computing than there are cores. Transfers are not counted, and a query that wakes a moment later shares a core with the scan until that poll ends.

One node had four cores, 120 services and a month. Its settings changed in random order every 0.6 s, and `/proc/PID/task/*/schedstat` was read around each turn. That gave 6 s for each row of the first run, and 9 s for the second, whose build was lightly optimized.

| cores (m) | everyday queries: running; runnable | their wait for each time on a core, µs | transfers: running; runnable | scans: running |
|---|--:|--:|--:|--:|
| **80 people:** as it is | 1.36; 1.25 | 757 | 0.20; 0.40 | 1.00 |
| scans have a time slice of 20 ms | 1.10; 1.14 | 668 | 0.18; 0.32 | 1.63 |
| that, and `SCHED_BATCH` | 1.46; 1.18 | 648 | 0.29; 0.46 | 1.39 |
| the others have a slice of 0.3 ms | 1.00; 1.11 | 427 | 0.20; 0.31 | 1.39 |
| all three | 1.13; 1.15 | 465 | 0.21; 0.33 | 1.46 |
| scans have `SCHED_IDLE`, which [lets other programs starve them](bugs/fixed/KN60-busy-programs-starve-queries.md) | 1.36; 0.93 | 542 | 0.28; 0.34 | 0.75 |
| **50 people:** as it is | 1.19; 1.07 | 716 | 0.21; 0.35 | 1.00 |
| scans leave one more core free, for 50 ms after an everyday poll | 1.40; 1.06 | 721 | 0.20; 0.31 | 0.90 |
| two more | 1.50; 0.93 | 628 | 0.23; 0.31 | 0.62 |
| scans count every thread for queries or transfers that is awake | 1.46; 1.02 | 706 | 0.19; 0.31 | 0.83 |

**The measure is poor.** Compilers shared those cores at a lower weight, took about one of them, and left none idle. A free core is worth most when the kernel sees it idle, so the last three rows may be too unkind. Each row is also one sample of a load that comes in bursts.

Shorter slices gave more and shorter waits, with the same sum. Leaving cores free cut the wait for each second of running from 0.90 s to between 0.62 and 0.76, and cost scans 10 to 38% of their CPU time.
Running and queueing for a core are about 40% of an everyday query's time, so one free core would save some 3% of it (g). Scans already miss their targets, so that is no plain gain. The three rules are in the commit "Try three ways of keeping scans off a core", and should be timed at full size.

**A wrong guess** was that scans cause most of that wait. With the idle policy, three quarters of it stayed. Here that is partly the compilers', and the rest is of queries and transfers behind each other.

## Judged, and not built

| | why |
|---|---|
| Ending a search for traces once twenty are certain | A scan would have to say how far its rows are final, through the window, the waves and peers. A mistake there drops a trace, so it needs its own model test |
| Asking for fewer than three spans for each trace | It suits only traces with one match each, as the benchmark's mostly are. Others would pay a second page |
| The page of one word that read 3,169 row groups in one wave | That is about one for each service, with 17 rows selected in each. So it is probably [one instant of all services](pages-at-full-size.md#pages), which a smaller wave would not help (g) |
| Pages over dense past minutes | On real machines, 30 of 2,026 pages of logs read over 2,000 row groups, for up to 19 CPU-seconds and 2 GB (m). The lists had given no place for 21 of those, though the dearest had read them. Why was not traced. **It is the best next step** |
| The page that took 39 rounds for 590 rows | Its steps were not logged, and a small store does not reproduce it |

## Late rows in a thin past

On real machines, counts of one term grew from 200 to 900 CPU-ms within five minutes, and the window was suspected. The slow-query log showed `summary_periods_scanned=693`, the hours of the month, even for ranges that ended in the past.
That store's month of logs was too thin for any summary to be worth keeping, so it was one gap. Every count scanned it, and also the late rows that kept landing in it: about 1.4 more row groups each second (m).
A store that turns from thin to dense would meet the same, until late rows no longer reach its thin times. Nothing was changed.
