# N: A retry whose rows lie days apart reads all that is stored between them

- **State:** fixed
- **Found by:** a tester of the fix of RC1, on real processes
- **Test:** `tests::a_retry_reads_nothing_that_lies_between_its_rows`, `a_retry_whose_files_take_long_to_read_is_acknowledged_at_a_later_try`, which failed on 831e09a as a known issue, and `a_file_that_is_lost_after_a_slow_audit_has_passed_it_is_noticed`. All are in `ingest`.

## How it showed
The retry of 10 logs that spanned nine days read 84% of the store. That of 200 logs read 99 MiB, and at 0.2 MB/s for each GET it got a 503 at each of five tries.

## Cause
[The look at a retry's files](RC1-lost-records-are-acknowledged.md#before-a-recovery) joined its rows' times into four ranges. It has 20 s, and what it has read counts for a minute.

## Fix
It keeps every gap of over a second, and reads only the row groups that may hold one of the rows (`ingest/src/audit.rs`).

That left a retry with a 503 at every try if those row groups took over a minute to read, or its small files 20 s. So a look that takes over 2 s is now kept for the next try of the same rows (`ingest/src/slow_audits.rs`).
Each file is checked by a task that outlives the try. The next try joins those tasks, checks the files that are left, and then sees by a HEAD that the finished ones have not been written or deleted since.
On a real node, a retry with 500 files and GETs of a second got its 200 after 48 s. On 831e09a it got only 503s.

## Cost
Up to 32 files are still being read after such a try has had its 503. An unfinished look is kept for ten minutes, and a finished one for one, in up to about 5 MB.
The second HEADs end after 2 s, or the look at very many files never would. So among thousands of files, one that is lost between two tries of such a request may go unnoticed, as it would if it were lost a moment after the ack.

## Review
A second engineer read the kept looks, and retried under load through kills, pauses and a failing bucket. Nothing was lost or doubled.
