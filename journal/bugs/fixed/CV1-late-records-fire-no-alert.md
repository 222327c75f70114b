# CV1: Errors that an outage made late fire no alert

- **State:** fixed
- **Test:** `tests::windows::late_records_fire_once_however_late_and_in_however_many_parts`

## How it showed
Independent testing of commit 040acfe7. Six services' errors waited in a Collector during an outage. All were stored, and the rule stayed `ok`.

## Cause
A window was judged once, before senders had retried.

## Fix
Each commit marks the past windows that it adds rows to, and those are judged again, for the last 1,000 windows and up to a day. See [the redesign](../../alerts-by-name.md).

## Cost
A search for each such window, every 5 s at most while late rows keep coming. Loading the last day's logs can raise alerts.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
