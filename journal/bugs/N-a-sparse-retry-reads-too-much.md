# N: A retry whose rows lie days apart reads all that is stored between them

- **State:** partly fixed
- **Found by:** a tester of the fix of RC1, on real processes
- **Test:** `tests::a_retry_reads_nothing_that_lies_between_its_rows`; open: `known_issue_a_retry_whose_files_take_too_long_to_read_is_never_acknowledged`. Both are in `ingest`.

## How it showed
The retry of 10 logs that spanned nine days read 84% of the store. That of 200 logs read 99 MiB, and at 0.2 MB/s for each GET it got a 503 at each of five tries.

## Cause
[The look at a retry's files](RC1-lost-records-are-acknowledged.md#before-a-recovery) joined its rows' times into four ranges. It has 20 s, and what it has read counts for a minute.

## Fix
It keeps every gap of over a second, and reads only the row groups that may hold one of the rows (`ingest/src/audit.rs`).

## Still open
A retry gets a 503 at every try if those row groups take over a minute to read, or its small files 20 s. At 100 MB/s that takes thousands of rows that lie far apart, in a service with gigabytes between them.
Its records are stored already. A cure must remember for longer what an unfinished look has read, and for more than 8,192 row groups.
