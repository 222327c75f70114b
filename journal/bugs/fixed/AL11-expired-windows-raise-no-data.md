# AL11: A restart raises `no data` for windows that have expired

- **State:** fixed
- **Test:** `tests::windows::rows_that_have_expired_are_not_taken_for_silence`

## How it showed
Independent testing of commit 040acfe7. With a retention of 30 s, a clean restart fired for a service that had never paused.

## Cause
A new owner repeats up to 20 windows, and took expired rows for none.

## Fix
States are written at shutdown, and five minutes after an evaluation at the latest. A window that has lost rows to any retention since it was due can trip only `above`, and the rule says so.

## Cost
Shutdown waits for those writes, beside the catalog's handover.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
