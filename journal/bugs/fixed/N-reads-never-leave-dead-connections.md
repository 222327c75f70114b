# N: Reads and large uploads go on picking dead connections

- **State:** fixed
- **Found by:** a tester of 79a50df
- **Test:** `transfer::tests::reads_of_data_leave_a_pool_whose_connections_have_all_died`, in `stratum-store`. It was not run on the old code.

## How it showed
A firewall forgot the connections that one query had left in the pool. A write of 10 MB then got 503s for 90 s, and a query for 65 s, though new connections worked.

## Cause
Since [WR6](WR6-dead-connections-stop-acks.md), only a late upload of under 8 MiB replaced the pool for data. Each other try used up one dead connection of many.

## Fix
If such a request is given up after half a second in which the pool answered nothing, the pool is replaced. A straggler among others that are answered does not count. The case was run again: the write got its 200 after 2 s, and the query after 1 s.

## Cost
While the bucket is silent, the pool is replaced every 5 s.
