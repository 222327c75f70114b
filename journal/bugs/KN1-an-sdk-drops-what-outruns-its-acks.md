# KN1: An SDK that sends straight to a node drops what it logs faster than acks return

- **State:** fixed for the README's settings; at an SDK's defaults no fix is possible
- **Test:** `sdks::with_the_readmes_settings_a_burst_outruns_no_acks`, `an_sdk_at_its_defaults_drops_what_outruns_its_acks`

Found by bench/clients.py. It has one request of 512 records in flight and a queue of 2,048, and the README did not say so.

**Fix.** The README gives settings for queues that are 128 times as large, and the test takes them from its text. It also points to the Collector for outages and high rates. Larger batches [lost records](fixed/TY6-the-readmes-batches-are-too-large.md).

**Still open.** An SDK at its defaults drops as before. The queue is the client's, and a node may not acknowledge sooner than the bucket does.

The first test was written with the fix, and was not seen to fail.

The second test holds back the acks until the program has logged everything. The SDK drops those records before it has sent them, so no reply can save them.
