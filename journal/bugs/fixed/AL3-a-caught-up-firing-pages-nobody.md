# AL3: A firing that is judged after an outage pages nobody

- **State:** fixed
- **Test:** `tests::delivery::alertmanager_holds_a_late_alert_for_its_length_and_then_hears_its_end`

## How it showed
Independent testing of commit 040acfe7. Alertmanager's receiver heard only `resolved` for three bursts that were judged late.

## Cause
The start and the end were sent a moment apart, and Alertmanager sends only what fires when a group is next due.

## Fix
Each alert notes when Alertmanager confirmed it. Its end is held until it has been there for its true length, up to six minutes, or a minute if it was all but over.

## Cost
Such an alert shows as firing in Alertmanager after its cause has ended.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
