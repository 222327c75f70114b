# N: The leader's memory does not level off within an hour's soak

- **State:** partly fixed
- **Test:** `allocator::tests::the_room_that_one_thread_has_freed_is_used_by_the_next`, which was seen to fail without the fix (6,399 places for blocks, where 2,400 are allowed);
  open: `allocator::tests::known_issue_the_room_of_small_blocks_is_not_used_for_larger_ones`. `stratum-lab check --scenario soak --duration 1h --seed 63001` showed it

## How it showed
That run of 08b5599, on three cores, acknowledged 41.6 million records and broke `LevelMemory` alone. The leader's median in each fifth of the hour was 507, 553, 590, 614 and 645 MiB, of 1,024.
From the middle fifth to the last it grew by 55 MiB, where 51 are allowed. No node passed `--memory`: the highest peak was 806 MiB.

The node without a cache, which did not lead, grew as much: from 362 MiB after twelve minutes to 462 at the end.
62a37f9's leader had passed at about 690 MiB, just under the 704 at which the allocator keeps no free page.

## Cause
Fragmentation of the heap. No leak was found. The same soak of 3207f60 was run for 21 minutes with a sampling heap profiler, and the allocator's page headers were read from outside. The leader had, in MiB:

| about minute | 7 | 10 | 13 | 16 | 19 |
|---|--:|--:|--:|--:|--:|
| live heap | 196 | 212 | 213 | 222 | 218 |
| resident in the allocator's pages that have a live block | 350 | 377 | 375 | 388 | 388 |

Its caches are full early: extents at 86 MiB after two minutes, ids at 45 after four, and footers and filters at about 35 after ten. mimalloc cuts each page into blocks of one size, and one live block keeps the whole page. That costs room in two ways:

1. **Each thread kept the pages of its own busiest moment.** A thread that frees a block in a page that it once filled takes the page back, and no other can use it. Cached blocks are strewn over those pages, so they
   never empty. The leader's 19 threads held 210 MiB so, of which at most half was in use, and no sweep reaches such room.
2. **The caches' entries grow as the store ages.** Extents of merged files replace those of flushed ones, and filters of ids replace pages of ids. Blocks of over 80 KiB went from 44 MiB to 92,
   while the pages of the middling blocks that they replaced stayed at about 190.

## Fix
For the first. A page that has been full is left to all threads, and each thread looks ten times as often for pages of its own that others have emptied.
And within 512 MiB of `--memory`, or a third of it, free scraps of 64 KiB go back after the same brief delay as whole huge pages. They used to wait for a sweep, every 5 s. That part has no test of its own.

| the leader, on three cores | median MiB | in pages with a live block | in those that are a thread's own |
|---|---|--:|--:|
| the failed run, in minutes 12 to 18, 18 to 24 and 24 to 30 | 548, 558, 595 | | |
| 3207f60 with the profiler, at minute 20 | | 388 | 210 |
| 3207f60 with like settings from the environment, and no huge pages, in the same minutes | 517, 540, 546 | 372 at minute 20, 380 at minute 30 | 135 at minute 20 |
| the fix, at 20,000 records a second in place of 12,000, in minutes 4, 8, 12 and 16 | 542, 567, 615, 621 | 434 at minute 16 | 156 |

The last run kept its three cores busy, and was not fully optimised. Both were stopped there, so neither was judged.

## Cost
A leader that was near `--memory` had 5,000 page faults a second, where a follower with room had 850. In the soak the five servers took 0.84 CPU-seconds a second with like settings, and 0.94 without
(one run each, of 13 minutes), so no cost showed. The peak rate of writes was not measured.

[Timed against 3207f60](../cost-of-fixes.md#the-fixes-since-3207f60) with other fixes, three runs each: at 250,000 records a second a record takes 15.2 µs of CPU, where it took 15.6, and the median ack is the same.
An overloaded node of 1 GiB uses 4.05 cores, where it used 4.08. Its queries' medians are lower and their p99s 14 to 22% longer, but the runs vary by more than that.

## Still open
The second cause. A query node grows for as long as its caches' entries do, by 1 to 2 MiB a minute in these runs, and by no more than those caches hold. That bound is reasoned, and was not seen.
The live heap was not profiled after minute 21. Leave a node's container some room above `--memory`.

The C library's allocator joins free blocks of any size, and could take the middling ones. That was not built: its locks would let a query's thread, of the lowest priority, hold up the catalog's.
jemalloc [held less](../level-memory.md), but no fault run has been made with it.

## Review
A second engineer read the change, and ran the unchanged soak twice. Both passed. The leader's median MiB in each tenth of the hour:

| commit and seed | |
|---|---|
| 9a1ad53, 63001, which had failed | 483 535 545 545 552 549 554 571 585 579 |
| eb3ed82, 64001 | 477 535 545 542 552 554 558 571 583 561 |

So it still grows, by under 1 MiB a minute after the first twelve.
