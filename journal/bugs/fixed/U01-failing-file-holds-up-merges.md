# U01: One file that keeps failing to be read holds up the files beside it

- **State:** fixed
- **Test:** `tests::poison::a_file_whose_reads_keep_failing_holds_up_no_others` in `compact`

## How it showed
The bucket answered the GETs of one flushed file with errors, and 279 of 600 flushes stayed unmerged.

## Cause
Any such error was taken for an outage, and the same job was planned again.

## Fix
A job reports which inputs it could not fetch. One that fails a second time is logged and left out, and tried again after 10 s to 5 minutes, as a damaged file is.

## Cost
After an outage of data objects alone, in which the catalog went on working, the files that were tried twice wait 10 s, or a quarter of the outage if that is longer.

## Review
A second engineer read the code for ways round the wait and found none. The test fails if the second failure does not set the file aside.
