# N: A few late calls hide a dead service from suspects

- **State:** fixed
- **Found by:** a tester of [the fix for healthy queues](N-suspects-blame-a-healthy-queue.md), on 831e09a
- **Test:** `lags::tests::late_calls_excuse_only_as_many_as_they_explain`. The tester's script fails on 831e09a, and now holds

## How it showed
One call in 80 reached its callee 150 s late, as from a retry queue. The callee then answered none of 600 calls, and was no suspect.

## Cause
No span was judged by its calls within the 99th percentile of the lag from the end of what was read. Any such percentile hides an outage once enough calls are late.

## Fix
The spans far from the end show how many calls those near it should lack through lateness alone. If they lack over twice as many, and by more than chance, only the median lag is allowed for.

## Review
A second engineer tried ten kinds of healthy lag, each with 14 selections. Nine held, and [a consumer that works in batches was blamed](N-suspects-blame-a-batch-consumer.md).
