# KN1: An SDK that sends straight to a node drops what it logs faster than acks return

- **State:** partly fixed
- **Test:** `sdks::with_the_readmes_settings_a_burst_outruns_no_acks`

Found by bench/clients.py. It has one request of 512 records in flight and a queue of 2,048, and the README did not say so.

**Fix.** The README gives settings for a queue and batches that are 128 and 16 times as large, and the test takes them from its text. It also points to the Collector for outages.

**Still open.** An SDK at its defaults drops as before. The queue is the client's, and a node may not acknowledge sooner than the bucket does.

The test was written with the fix, and was not seen to fail.

No test shows the rest without asserting a timing: whether an SDK's queue overflows is a race between its program and the bucket.
