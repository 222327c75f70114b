# N: A disk that fills in the middle of a commit stops all queries

- **State:** fixed
- **Found by:** a tester of c796b1d, on real processes
- **Test:** `a_store_counts_as_full_without_room_to_write_its_pending_commit_again`. It tests the probe's size alone. The case that showed the bug needs root, and fails on c796b1d.

## How it showed
The copy of a large commit fitted and the ledger's write did not. No term could then begin, and every query was refused.

## Cause
Each new leader has to write that commit again. Nodes read the catalog themselves only if a probe of 64 KiB fails, and that fitted.

## Fix
That probe is twice as large as the copy of a commit that is pending. Queries then get stale answers from the stored catalog.

## Cost
While no node leads, each lists `commits/` every 2 s.

## Review
A second engineer filled a disk nine times under three loaded nodes, to within 100 kB. No query failed. The commits were small.
