# KN47: Five minutes of timeouts lose a rule's firing

- **State:** fixed
- **Test:** `tests::windows::no_window_is_lost_however_long_searches_time_out`

## How it showed
Independent testing of commit 040acfe7. After 400 s of timeouts, errors that had been stored on time never fired.

## Cause
The rule gave up all its overdue windows.

## Fix
They are put off, and judged as late ones are (CV1). Since that loses nothing, it happens after three failures, so the present is judged sooner. The row's ratio without a divisor is CV10.

`windows_are_given_up_only_after_minutes_of_timeouts` asserted the loss. This test replaces it, and asserts the firing in all its cases.

## Cost
A window that always fails costs a search every 5 to 30 s until it is too old.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
