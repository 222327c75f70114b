# N: New records wait for the files that another request repeats

- **State:** fixed
- **Found by:** a tester of the fix of RC1, on real processes
- **Test:** `tests::new_records_do_not_wait_for_a_file_that_another_request_repeats`, in `ingest`. The case that showed the bug fails without the fix, and holds with it.

## How it showed
GETs of data files were told to slow down, and one client sent regrouped retries. Other clients' new records took 11 s.

## Cause
A batch stored nothing until [the files of all its requests had been looked at](RC1-lost-records-are-acknowledged.md#before-a-recovery).

## Fix
After half a second the requests that repeat nothing go on alone, and the others follow in a file of their own (`ingest/src/flush.rs`).
