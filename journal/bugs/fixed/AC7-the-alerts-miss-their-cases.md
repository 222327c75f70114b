# AC7: The alerts miss slow acks, exports to a wrong path, and the web UI's failed searches

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `clients::exports_that_are_dropped_or_given_up_are_counted_and_logged`, `clients::a_query_that_fails_after_its_first_line_is_counted_as_failed`, `operation::alerts::promtool_accepts_the_rules_and_sees_each_fire`

## How it showed

A Collector that timed out, an export to `/`, and a search that failed after its first line raised nothing. `StratumDataDropped` could not fire for a loss of under ten minutes.

## Cause

A request was recorded only on a matched route, as its reply began.

## Fix

One layer outside the routes records each final outcome (`api/src/outcome.rs`), with 499 for a client that hung up. Dropped exports have a counter that starts at 0, and one is enough for the alert. They are logged at a bounded rate.

## Evidence

The end-to-end tests fail against the server of c796b1d.

## Review

A second engineer sent exports to wrong paths and with wrong types, and found them counted, but not those of metrics. The alerts' fixture has lost no case.
