# CV27: The supplied Collector acknowledges large and early logs that are then dropped

- **State:** fixed
- **Test:** `otlp::tests::truncation`, `go::collector::sizes`, `go::collector::values::a_log_that_is_too_large_or_too_early_is_stored_and_marked`

Found by independent testing. A log of 1.1 MB, and one from 25 hours ahead, each got a plain 200 and were never stored.

**Cause.** The Collector acknowledges first. Its batcher then drops a record over 1 MiB, and it can only log a node's `partial_success`.

**Fix.** `transform/size` cuts a record to fit, and marks it. For the time, the exporter sends `Stratum-Acknowledged: true`, and the node stores such a log at its arrival, with the stated time as an attribute. A span is moved back by whole days, to within 12 hours of now. So a retry gets the same time, unless it crosses that bound, and the spans of one clock stay in step. A sender without that header is told of the rejection, as before.

Its measure is now [an upper bound](TF1-the-collector-cuts-records-that-fit.md#fix), and a span's events share one budget. So no shape of a body or of attributes has a record dropped, and nor do a span's events or names, but [its links can](TT1-links-and-names-beside-a-cut.md). Two tests of that were known issues before.

**Turned down.** The Collector cannot judge the time itself, since it mostly shares the wrong clock. To refuse the batch would cost the other records.

**Still open.** What is cut off is lost, since `transform` cannot make several logs of one. No statement can reach a span's links, so a span that they make too large is dropped. So is a record whose resource or scope alone is over 1 MiB, or a log whose `event_name` or `severity_text` is, which are not cut. A node of 512 MiB still refuses 900,000 records in one request, which the Collector never sends.

**Cost.** The Collector writes each record's attributes out once more, to measure them. A retry that comes just after its log has ceased to be a day ahead is stored twice.

The test failed before the fix and passes after it. So does the script that first showed the bug.

## Outcome

`transform/size` is deleted, and [the node cuts large records](../../large-records.md) by their exact size.
