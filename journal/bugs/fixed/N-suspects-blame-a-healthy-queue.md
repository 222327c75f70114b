# Suspects blame the consumer of a healthy queue

- **State:** fixed
- **Found by:** a tester of 79a50df
- **Test:** `evidence::a_queues_consumer_is_a_suspect_only_once_it_has_stopped`

## How it showed
With a steady queue of 30 s, every selection had a suspect: the producer did "not reach" its consumer, or its parent did "not call" it.

## Cause
A span within the times that were read was taken to have all its children. The last 30 s of producers had theirs beyond those times.

## Fix
For each operation, the 99th percentile of how long its calls outlast a span is measured. A span that close to the end of what was read is not judged by its calls, whether or not they are there. Its times, failures and logs still count.

## Review
A second engineer found that a dead consumer got 75% for 100%, since the calls that were not judged still counted among the chances. They no longer do. The first fix, which took the longest lag, let one late span in 5,400 hide a whole outage (`lags::tests::one_late_call_is_no_usual_lag`). [So did one in 80](N-late-calls-hide-a-dead-service.md), with the percentile.
