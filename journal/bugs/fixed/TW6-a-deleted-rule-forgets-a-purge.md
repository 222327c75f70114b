# TW6: Deleting a rule forgets a purge's marks, and its alert is sent with the value

- **State:** fixed
- **Test:** `alerts::tests::purges::a_rule_that_is_deleted_keeps_the_marks_of_a_purge`, `the_second_sweep_reaches_an_alert_that_had_yet_to_be_written`

## How it showed
Independent testing purged a user for whom an alert fired while its webhook was down, and deleted the rule. The webhook later got the name. So it did if the purge came within a second of the alert's start.

## Cause
A deletion reset the state, with its marks, before the ended alerts had been redacted. And a purge marks only what the bucket's copy has.

## Fix
A deleted rule keeps its marks.

## What is left
An alert that is written after the purge was asked for keeps the value. Rules read the records until the purge is `removed`, and by then nobody knows the value, which is never stored. Sending the purge again erases that alert. A pause and a second pass in each request was turned down: it would cover only the first seconds.

## Checks
The test fails on 9b607ce3.

## Outcome

The command and the web UI [sweep again](../../purge-sweeps.md) once the purge is `removed`, and show what is left.
