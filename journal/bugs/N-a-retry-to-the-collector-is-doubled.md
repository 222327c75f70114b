# N: Logs that a program sends to the recommended Collector twice are stored twice

- **State:** a limit of the Collector's own, which [its page](../../docs/collector.md#the-collectors-own-limits) states
- **Test:** `go::collector::a_batch_with_certain_times_that_is_sent_to_the_collector_twice_is_stored_once`, `a_batch_that_is_sent_to_the_collector_twice_under_one_key_is_stored_once`, `batches_that_differ_only_beside_a_nan_are_each_stored_once`, `the_collector_keeps_equal_events_that_chance_could_explain`; the limit: `go::collector::a_batch_with_coarse_times_that_is_sent_to_the_collector_twice_is_kept_twice`

## How it showed
It came with the fix of [E12](fixed/E12-stored-after-the-client-left.md). A batch of 20 logs with times in nanoseconds is sent to the Collector twice, as an SDK does if the Collector's reply is lost. 40 are stored.

## Cause
`deploy/collector.yaml` gave each log a random uid, so the two tries were different records. Without the uids, their times would have told the retry.

## Fix
A uid is now the name of the log's batch, and its place there. If the batch has an `Idempotency-Key` or [certain](../../docs/guarantees.md#acknowledged-means-durable-once) times, its name is a hash of that key and all its logs, and so is the same in every try. Otherwise it is random.

No fix exists for the rest. The Collector acknowledges each batch in full before Stratum sees it, so it cannot count a doubtful match as rejected, as a node does. It stands where the server stands in
[the proof](N-block-without-identity-is-doubled.md): to leave out a batch that equals another by chance would lose acknowledged events, so both are kept.

## Cost
The Collector takes 29 to 34 µs of CPU for a line of a file, where it took 16 to 18 (200,000 lines, three runs each, alternately, on a busy machine). It needs the transform processor's `shared_cache`.

## Still open
If a program sends logs to the Collector of `deploy/collector.yaml` again, as when the Collector is killed between queueing them and its reply, they are stored twice if they have no `Idempotency-Key`, and their times are in milliseconds or they are only one or two.
So are logs that an agent sends there again in other batches. Have the program, or the first Collector on the way, set `log.record.uid`, which is kept.

## Review
A second engineer sent the real Collector 12 kinds of value as body, attribute and resource, with fine and coarse times, again and with one difference, and 800 batches from 24 threads.
With a NaN or an infinity no attribute was hashed, so of two batches that differed only in their host, one was lost. Such attributes are now flattened and hashed as text. The proof holds.
A third engineer read the statements for keys and NaNs, and found no loss: a name always includes the batch's hash, and a node compares bodies too. The changed test of NaNs is stricter.

## How it ended
A batch that is sent again and an equal new batch are the same bytes, so both are kept. The test now asserts that.
