# RC14: After an upgrade each search renews one old index, and old cursors are "not a cursor"

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `repairs::tests::every_object_that_one_query_reports_is_derived_again`, `search::history::tests`. The old code drops all reports but the first.

## How it showed
Twenty days needed twenty full scans before a look-up read one file. A page of e3ae1b8 got a 400.

## Cause
A report was dropped while another was under way. The old form of a cursor was not known.

## Fix
Reports wait in a queue of up to 4,096. A cursor of the old form gets a 410 that says why.
