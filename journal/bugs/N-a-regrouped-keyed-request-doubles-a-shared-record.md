# N: A regrouped request with a key doubles a record that two of its blocks share

- **State:** open
- **Test:** `selection::tests::by_rows::known_issue_a_regrouped_request_with_a_key_doubles_no_log_that_two_blocks_share` in `stratum-dedup`
- **Caused by a fix:** ID6

Found while [ID6](ID6-one-block-cancels-two-under-a-key.md) was fixed. Two blocks of a request with a key have the same log, which states no time. They come again under that key, in a request that differs otherwise, and one more copy of the log is stored.
A retry of the very same request is not affected, since its receipt covers the log.

**Cause.** Under a key, no more copies are now left out than are shown to be stored. Ids show one, and rows must show the others. But a log that was stamped on arrival cannot be found by its time, so it is kept (`share_between_blocks` in `selection/added.rs`).
A span that release 0.2 stored from two such blocks is doubled too: that release numbered occurrences within a block, so the id of the second was never stored. The test covers only the log.

No fix has been tried. To leave both copies out again would bring back ID6's loss.
