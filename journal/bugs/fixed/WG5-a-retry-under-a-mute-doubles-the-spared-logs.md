# WG5: A re-batched retry under a mute doubles the logs that it spared

- **State:** fixed
- **Test:** `decide::tests::by_ids::a_run_goes_on_through_logs_that_were_rejected` in `stratum-dedup`, and the model

Found by independent testing. Under a mute, a block of 100 logs with times in microseconds had its four errors stored. A retry with 20 newer logs stored those again, during the mute or after it.

**Cause.** A run's identity came from the logs that have rows and their next neighbours. Four errors show twelve times, and sixteen are needed. The model excused every history with a rejection and coarse times.

**Fix.** `dedup/src/record_ids/rowless.rs`. A try writes ids for the pairs among the rejected logs beside an accepted one, until that side has an identity. A bound of 15 pairs was considered, and fails where several logs share each millisecond. Ordinary ids of pairs were considered too. But those of dropped logs expire, so the window would have changed outcomes. Ids of their own need no feature level either.

**Cost.** Up to one lasting id for each rejected log, and about 30 for each spared one if all times differ. None where times have nanoseconds or logs have uids. A re-batched retry with coarse times asks about its ids a second time.

**What is left** is [the mute that begins between two tries](../N-a-new-mute-doubles-a-coarse-retry.md).
