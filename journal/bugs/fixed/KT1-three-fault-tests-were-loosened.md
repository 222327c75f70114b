# KT1: Three fault tests were loosened (KT1 to KT3)

- **State:** fixed
- **Found by:** a review of c796b1d
- **Test:** `reads_that_are_slower_than_writes_make_no_answer_stale`, which failed for 17 seeds of 30 with the fix switched off, and the three tests below

## KT1: a stale notice when every read takes 1.5 s
`a_slow_query_shows_how_far_it_has_got_on_a_terminal_alone` again allows none. The server was at fault.

A read of the lease that is slower than the next write is overtaken, and confirms nothing. The leader then lived on its writes, which leave every 1.15 s and were valid for 1.2 s.
So each write that took over 50 ms let the leadership lapse, and two in a row made a query stale. That needs a busy machine, or a real bucket.

If no read has been answered since the last write, the next now states a validity of 1.6 s (`catalog/src/election/renewal.rs`). A takeover from such a leader takes 0.4 s longer.
The lease that is in force when reads first slow down can still lapse once. With writes of up to 0.2 s, that made an answer stale in 2 seeds of 300.

## KT2: 12 s for a file on a very slow bucket
`a_bucket_that_is_very_slow_is_not_taken_for_a_silent_one` again leaves nothing out of its 12 s, and keeps the checks that [its replacement](N-refused-commits-on-a-very-slow-bucket.md#the-first-test-was-wrong) added.

If the leader's read of the ledger misses its cache, it now looks for the upload meanwhile. That takes a round trip off the slowest flushes, and can cost a HEAD for a repeat.
Of 1,000 seeds one failed without that, and none with it. A rare seed still can, since nothing bounds how many batches in a row hold only retries.

## KT3: the workers of a shuffle beside writes
`an_answer_is_whole_though_a_worker_or_its_node_dies_or_pauses` again writes through a node that has a worker. Both faults of the server that could have caused [its timeouts](N-a-test-of-shuffles-misses-its-worker.md) are fixed,
and the tests no longer [freeze their own bucket](N-the-tests-freeze-their-own-bucket.md). It passed ten runs of ten at a load of about 100 on 32 cores, in 9 to 15 s of the 120 that its client waits. So did the test of KT1.

It played up to four rounds, since a busy node [passes a statement on](N-a-test-of-shuffles-misses-its-worker.md#when-the-statement-is-passed-on) and so drops the harmed attempt before that can fail.
It now plays one, and sends its statement over Flight SQL, which is never passed on. The statement, the signals, the 120 s and the assertions are the same.

## Review
A second engineer held up every read of three real nodes by 1.5 s, for up to 12 s at a time. No write was refused, and none of 54 answers was stale.

Another read the single round of KT3. It is stricter than the four, though it no longer asks over HTTP.
