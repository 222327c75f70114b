# KN25: A repeated log without any time is doubled by a cut retry

- **State:** fixed
- **Test:** `selection::tests::by_rows::a_cut_retry_doubles_no_repeated_log_that_has_no_time`, which failed as a known issue

[The ledger](../../ledger.md) records it. Such a log is stamped on arrival, so its rows cannot be found and counted, and the pairs show only one copy.

**Fix.** Each such log has an id with the nearest record on either side that has a time or a name (`dedup/src/record_ids/counts.rs`). Its receipt says how many copies the block had, so at least as many are stored.
Such an id only shows copies to the ledger. Pairs must still claim each row, so nothing new can be left out by it alone.

| turned down | why |
|---|---|
| An id for the run from each copy to the next | It proves two copies, but not three |
| An id for the *n*th copy of a log, whatever its neighbours | Any earlier block with as many blank lines would vouch for it |
| The stamps in the receipts of its pairs | It needs a search for a row under another time than its own |

**Cost.** Up to two ids for each copy. A flushed file that has any lists all the ids of its commit a second time.

**Limits.** What earlier releases stored has no counts. Nor do the last minutes before a recovery, which takes their ids from the parts of files, or a request of over 220,000 records.
Copies that came in different pieces are not added up, which is [KN26](KN26-repeated-logs-in-other-cuts.md).
