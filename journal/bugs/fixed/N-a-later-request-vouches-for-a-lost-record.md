# N: After a recovery, a lost record without a time is acknowledged by the id of a later request

- **State:** fixed
- **Found by:** a tester of the fix of RC1
- **Test:** `accidents::histories::a_lost_record_without_a_time_is_not_known_by_a_later_request_that_had_it`. It was seen to fail with the server of a3c4220e.

## How it showed
Logs with a uid and no time came twice, in different requests, or a file was loaded again with another `--zone`. Their data file was lost. After `stratum recover --keep-all` the second request was sent again, got a plain 200, and stored nothing.

## Cause
A recovery forgot the ids whose receipts have the lost file's times. But the id of a loaded line, or of a uid without a time, is the same at any time. The second request added no row, and its receipt had its own times, not those of the rows that it stood for.

## Fix
If such an id has the lost times, or ids are lost too, the loss counts for all times (`catalog/src/catalog/vouching.rs`). Every older id is then forgotten, and those of spans and uids are worked out again from the rows.
