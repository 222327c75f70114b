# N: One large commit on a narrow link ends the leader's term

- **State:** fixed
- **Found by:** a tester of c796b1d, on real processes
- **Test:** `a_large_commit_whose_copy_takes_long_to_upload_ends_no_term`. It was seen to fail with the fix switched off.

## How it showed
At 1 MB a second, an export of 400,000 short logs had other writes refused for some seconds.

## Cause
The commit's copy and the ledger's write had fixed times, whatever their size.

## Fix
Both get a second more for each 100 kB.

## Cost
Other commits wait behind a large one for as long as it takes.
