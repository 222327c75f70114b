# TN3: Under a rule, fresh writes wait for the reads of a retry in their batch

- **State:** fixed
- **Test:** `tests::dropped_rows::a_fresh_write_does_not_wait_out_the_search_for_a_row_that_may_be_dropped` in `stratum-ingest`, which was not run against the old code
- **Caused by a fix:** TI1

Found by independent testing. Under the rule `level:debug=20s`, with reads that took 1.5 s, fresh writes took up to 8.6 s beside retries of INFO logs.

**Cause.** [TI1](TI1-a-retry-with-another-level.md)'s search ran before a batch was divided into retries and new requests.

**Fix.** What goes by receipts and floors alone is still done for the whole batch. Every read is now part of the check of a retry's stored rows, for which others wait half a second at most, and whose memory is bounded.
