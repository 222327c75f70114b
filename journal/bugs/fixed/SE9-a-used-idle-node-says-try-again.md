# SE9: A used, idle node says "try again" for ever

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `tests::reruns::caches_give_way_to_a_query_that_is_alone`

## How it showed
After 300 ordinary searches, an idle node of 1 GiB held about 500 MiB. A request that a fresh node answered then got a 429 every time.

## Cause
A query is assured a part of `--memory` that takes an idle node to hold 320 MiB. Full caches hold more, and nothing shrank them.

## Fix
When a query is stopped a second time while the other queries hold little, the node empties its caches before it runs the query again.

## Cost
The queries after it read again what had been cached in memory.
