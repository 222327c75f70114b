# TY6: The README's settings for an SDK lose spans with stack traces

- **State:** fixed
- **Test:** `sdks::with_the_readmes_settings_stack_traces_make_no_batch_too_large`
- **Caused by a fix:** [KN1](../KN1-an-sdk-drops-what-outruns-its-acks.md)

Found by independent testing. Of 12,000 spans with exceptions of 16 KB, 779 were stored over HTTP and none over gRPC. At the SDK's defaults all were.

**Cause.** The README asked for batches of 8,192. Those pass 64 MiB at 8 KiB a record, and an SDK never splits one.

**Fix.** That half of the advice is undone: the README raises only the queues. Any larger batch would lose some records that the default keeps.

**Cost.** An SDK sends about 4,500 records a second again, and its queue takes a burst beyond that. The README sends faster programs to the Collector.

The script's control is what the README now says, but for the larger queue. The test was written with the fix.
