# XC1: A purge of an id misses expired rows whose index is gone

- **State:** fixed
- **Test:** `removal::expired::a_purge_of_an_id_finds_expired_rows_whose_index_is_gone`

Found by independent testing. A day had one file and two indexes. Once the morning had expired, a purge of a card number said "They are erased", and the file still had ten logs with it.

**Cause.** Each entry expires by its own times, so an index can go before a file that it covers. Queries never look there, but a purge does, and took the lack of a posting for the lack of a row.

**Fix.** A purge's search is cut at the time before which rows are dropped. The older piece asks no index and trusts no count (`query/src/visible.rs`, `Filter::is_before_indexes`). To keep each index as long as its files would have mended only this case, and not a store that has already lost one.

**Cost.** A purge reads the expired rows that are still in files, which are at most a day's.
