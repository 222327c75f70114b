# KN25: A repeated log without any time is doubled by a cut retry

- **State:** open
- **Test:** `selection::tests::by_rows::known_issue_a_cut_retry_doubles_no_repeated_log_that_has_no_time`

[The ledger](../ledger.md) records it. Such a log is stamped on arrival, so its rows cannot be found and counted, and the pairs show only one copy. Two fixes were thought out, and neither was built.

- An id for the run from each copy to the next. It proves two copies, but not three, and knows nothing of pieces that came apart.
- The receipt of each such pair has the stamp of its log. Different stamps are different copies, if a row is found at each. That would be exact for old data too, but needs a search for a row under another time than its own.
