# N: A sort of long rows does not spill

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `sql::spills::a_sort_of_long_rows_spills`. It fails on the server of c796b1d.

## How it showed
`SELECT * FROM logs ORDER BY time` over 3,200 logs of 200 KB was refused for want of memory on an idle node of 1 GiB. The same bytes in logs of 4 KB were sorted.

## Cause
The plan for little memory had batches of 1,024 rows, whatever their length. Each batch that the sort spilled or merged was 200 MB.

## Fix
The node measures the rows that it sends to a worker. The next attempt has batches of about 2 MiB at that average length.
A few long rows among many short ones, or rows that the statement itself makes long, do not shorten the batches.

## Cost
None.
