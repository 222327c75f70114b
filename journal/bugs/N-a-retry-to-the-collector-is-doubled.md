# N: Logs that a program sends to the recommended Collector twice are stored twice

- **State:** open
- **Test:** `go::collector::known_issue_a_batch_that_is_sent_to_the_collector_twice_is_doubled`

## How it showed
It came with the fix of [E12](E12-stored-after-the-client-left.md). A batch of 20 logs with times in nanoseconds is sent to the Collector twice, as an SDK does if the Collector's reply is lost. 40 are stored.

## Cause
`deploy/collector.yaml` gives each log a random uid, so the two tries are different records. Without the uids, their times would have told the retry.

## Fix
Three other settings were thought through, and none was run:

- A uid that is a hash of the log would be the same in both tries. But two equal events in two requests would then be one, without a word. A double does less harm than a loss.
- A uid only for logs with coarse times still doubles those logs of a fine clock that happen to end in zeros. And a lone log that equals a stored one by chance would be counted as rejected, which the Collector only logs, after it has acknowledged it.
- No uids for a block whose times make a retry [certain](../../docs/guarantees.md#acknowledged-means-durable-once) risks neither. That is the plan. It takes a count of different times over a block, where the processor's statements see one log at a time, and smaller blocks would still be doubled.

## Cost
None.

## Still open
If a program sends logs to the Collector of `deploy/collector.yaml` again, as when the Collector is killed between queueing them and its reply, they are stored twice. Have the program set `log.record.uid`, which the Collector keeps.
If all its clocks have nanoseconds, you can instead take `transform/uid` out of the pipeline.
