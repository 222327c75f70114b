# RC13: e3ae1b8 leads an upgraded store, says that it is ready, and refuses every write

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `accidents::histories::a_node_that_may_lead_raises_the_format_of_an_older_store`. It was seen to fail with the server of c796b1d.

## How it showed
After a rollback every write got a 503.

## Cause
Newer segments of ids were written into a store whose format stayed 3.

## Fix
The format is 4. A node with the `catalog` role raises it in both copies of the manifest before it can lead, and so does a recovery. It does not wait for the other nodes, since an old leader would delete what [a new one keeps](RC2-a-second-sync-is-lost.md). Old nodes that are running go on. A store that takes no writes is raised by its leader later.

## Review
A second engineer upgraded three nodes of c796b1d one by one under load, three times, with old and new leaders in turn. Nothing was lost, doubled or left over, and `recover` and `verify` of c796b1d then refused the store.
