# CV11: A service that stays dead resolves after a day

- **State:** fixed. That alerts lapse without a query node is no bug
- **Test:** `tests::evaluation::a_service_that_falls_silent_fires_until_it_is_back`, and `tests::delivery::an_alert_lapses_in_alertmanager_after_ten_minutes_without_a_query_node`

## How it showed
A reading of the manual against its promises. Its alert ended, though its cause had not. Without receivers, rules told nobody and did not say so.

## Cause
Every silent group was forgotten after a day, for the sake of replaced pods.

## Fix
A group by `service` alone is remembered until the query excludes it. So is a group by `service` and other fields, under any alias, for as long as its service has no rows at all: that is no replaced pod. Any other is still forgotten, and its last notification says that it has not come back. A node that runs rules without receivers logs a warning.

While no query node runs, Alertmanager still resolves everything after ten minutes, as `tests::delivery::known_issue_alertmanager_ends_an_alert_while_no_query_node_runs` shows.
Release 0.2 promised just that. A longer life was turned down. That lapse is also what ends an alert which a rival renewed just before it died, or whose state is lost, and each of those would then page for as long.

The test used to assert that a service is forgotten. It now asserts that of a pod.

## Cost
A retired service must be excluded from such rules.

## Checks
The test passes. It was written with the fix, and was not run without it. There is no outside script.

## Outcome
Prometheus's alerts lapse too, and `StratumNodeDown` covers it. The expected failure now asserts the lapse, and that the alert returns with a node.
