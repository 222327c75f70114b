# N: A recovery gives one id to the equal spans or uids of a block

- **State:** fixed
- **Found by:** a tester of 831e09a
- **Test:** `accidents::resending::so_is_each_of_the_equal_named_records_of_a_block`. The case that showed the bug fails on 831e09a, and holds with the fix.

## How it showed
A block had one span twice. A recovery worked out its ids again, the request was sent again, and there were three.

## Cause
Each occurrence of a record in its block has its own id, and the recovery made only the first.

## Fix
It counts the rows that have one name, and makes as many ids (`dedup/src/stored_rows.rs`).

## Limits
It counts within each 50,000 ids of a file, so that its memory is bounded. Equal rows are neighbours there, and are parted only by chance. Rows of one name that differ in their time or severity may lie further apart.

## Review
A second engineer's random recoveries had spans and uids up to three times in a block. Sending them again doubled none.
