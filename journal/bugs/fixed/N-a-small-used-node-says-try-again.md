# N: A used, idle node of 512 MiB says "try again" for as long as it is asked

- **State:** fixed
- **Found by:** a tester of 79a50df0, on real processes
- **Test:** `cache::tests::a_small_cache_has_few_reads_of_its_disk_under_way`, `tests::reruns::caches_give_way_to_a_query_that_takes_more_than_it_is_assured`. None counts threads. The tester's script, which needs 3 million rows, fails on 79a50df0.

## How it showed
After 300 searches, lone queries 2 s apart got a 429 each, though the caches had been emptied. After a rest of 15 s they were answered.

## Cause
Each read of the cache's disk takes a thread, and nothing bounded them. The node came to have 170 to 370, each with its stack and the allocator's pages. They end only after 10 idle seconds.

## Fix
The reads under way are bounded by the size of the cache's memory, from 8 to 256, and an idle reader's thread ends after half a second. With the bound alone one query got a 400 instead: it took more than it is assured, and such a query never had the caches emptied. It now runs once more without them.

## Review
A second engineer put four minutes of mixed load on a node of 512 MiB. It then gave the same statuses as a fresh one.
