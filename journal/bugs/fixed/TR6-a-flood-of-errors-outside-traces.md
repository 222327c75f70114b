# TR6: "Find the cause" misses a flood of errors from a service that logs little else

- **State:** fixed
- **Test:** `tests::a_flood_of_errors_outside_traces_is_found_whatever_their_service_usually_logs` and `tests::a_changing_mix_and_steady_errors_are_no_suspects` in `stratum-suspects`

## How it showed
Independent testing found it. `pay` logs an error each second for five minutes, with no trace id. Nothing stood out if it usually logs nothing, only lines within traces, or only that error once a minute. Release 0.2 does the same.

## Cause
Such errors were measured as a share of the service's lines outside spans. That share had no baseline, or was 100% on both sides.

## Fix
A traced service is covered by [the test of all its traces](TR7-errors-of-operations-without-a-baseline.md). Where errors outside spans are most of a service's selected rows, they are also counted by the second. Seconds with over ten times the usual count go through the usual gates, so one burst and a recurring job are still no sign, and the rate must have risen tenfold.

The first test failed before the fix. The second has steady errors, a busy hour, a burst, a job, and a store that had collected nothing before.

**Turned down.** As a share of all services' rows, steady errors would rise whenever the others fall quiet.

## Cost
A point for each second that was read, for one such service at a time. The labelled faults score as before, but their logs all have trace ids, so they say nothing about this test's false alarms.

## Limits
Time in which no service has a row for over five minutes is no baseline, since nothing may have been collected. So a flood in a store that is otherwise empty names nobody.
