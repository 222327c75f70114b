# IN13: A tenth of the times from the Collector's `elasticsearch` exporter are up to 0.9 ms late

- **State:** fixed
- **Test:** `inputs::tests::envelopes::the_nanoseconds_of_the_collectors_exporter_are_no_fraction`

Found by independent testing. Of 1,000 logs, 99 came back out of order.

**Cause.** The exporter writes the nanoseconds after the point without their leading zeros, and they were read as a fraction.

**Fix.** In its documents, which have `data_stream.dataset`, the row's time is padded on the left. The identity keeps the old reading. A receipt goes by the times of rows, so for such a row it accepts either reading. Otherwise a retry across the upgrade could store its first row again.

The test failed before the fix and passes after it. So does the script that first showed the bug.
