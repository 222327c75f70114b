# WR10: After a folder's clock is set back, recent ranges miss logs in silence

- **State:** fixed
- **Found by:** a tester of c796b1d, on real processes
- **Test:** `accidents::present::a_step_back_of_a_folders_clock_hides_no_recent_log_in_silence`. The same steps fail on the server of c796b1d, though this test was not run against it.

## How it showed
After a step of an hour, the last five minutes lacked a current log for up to a minute. After one of three minutes they lacked a log that had been stamped before it. No answer was stale.

## Cause
Only a clock that gained brought a new reading, and nothing remembered how far logs had been stamped.

## Fix
The leader of a folder reads its clock before it answers, if the machine's has gone back by over 2 s. It records the time that was reached, in the catalog too, and queries treat that as a later clock.

## Cost
The catalog's head and the heartbeat gain a field.

## Limits
If the leader dies before it has written again, only the time of its last write is remembered.
