# N: Suspects blame a healthy consumer that works in batches

- **State:** fixed
- **Found by:** a tester of [the fix for late calls](N-late-calls-hide-a-dead-service.md), which caused it
- **Test:** `lags::tests::a_consumer_that_works_in_batches_is_excused_until_its_next`. The tester's script failed before the fix and now holds

## How it showed
A consumer ran every five minutes. Shortly before its next run it was named: "does not reach mailer in 100% of its traces, against 20% usually".

## Cause
Missing calls were excused up to twice the average backlog. Just before a batch, the backlog is that or more.

## Fix
Lateness also explains as many calls as were ever overdue at one time and still came.

## Review
A second engineer ran ten kinds of healthy lag again, each with 14 selections, and nobody was blamed.
