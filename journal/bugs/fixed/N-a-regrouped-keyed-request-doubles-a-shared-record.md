# N: A regrouped request with a key doubles a record that two of its blocks share

- **State:** fixed
- **Test:** `selection::tests::by_rows::a_regrouped_request_with_a_key_doubles_no_log_that_two_blocks_share` in `stratum-dedup`
- **Caused by a fix:** ID6

Found while [ID6](ID6-one-block-cancels-two-under-a-key.md) was fixed. Two blocks of a request with a key have the same log, which states no time. They come again under that key, in a request that differs otherwise, and one more copy of the log is stored.
A retry of the very same request is not affected, since its receipt covers the log.

**Cause.** Under a key, no more copies are now left out than are shown to be stored. Ids show one, and rows must show the others. But a log that was stamped on arrival cannot be found by its time, so it is kept (`share_between_blocks` in `selection/added.rs`).
A span that release 0.2 stored from two such blocks is doubled too: that release numbered occurrences within a block, so the id of the second was never stored.

**Fix.** Such a log has [ids that count its copies](KN25-a-repeated-log-without-a-time.md) in the whole request. A named record that several blocks share is counted in the stored rows, as it is after the id window (`nor_a_span_that_release_0_2_stored_from_two_blocks`).
To leave both copies out uncounted would have brought back ID6's loss. The first test failed as a known issue.

**Limit.** Release 0.2 stored no counts, so a record without a time that it stored is still doubled. Its ids are the same after `a e | a e`, which left two copies, and after `a e`, which left one.
