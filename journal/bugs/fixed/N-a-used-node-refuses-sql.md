# N: A used, idle node refuses SQL that a fresh one answers

- **State:** fixed
- **Found by:** a tester of 79a50df0, on real processes
- **Test:** `tests::reruns::caches_give_way_before_a_statement_is_called_too_large`. The tester's script fails on 79a50df0.

## How it showed
After 300 searches, a node of 1 GiB gave a lone statement of 420 MiB a final 400, which said that it needed over 614.

## Cause
Workers have what the node leaves, and full caches left 370 MiB. [SE9](SE9-a-used-idle-node-says-try-again.md) empties them only for a query that is run again, which one that is too large never is.

## Fix
When a statement first fails for memory, and the node leaves less than workers may have, it empties its caches and has the allocator give the pages back. If that made room, the attempt is repeated.
