# WT12: A test of a partial restore was replaced by an easier one

- **State:** fixed
- **Test:** `accidents::put_back`, `accidents::salvage::commits::known_issue_a_restore_that_spares_only_data_files_loses_a_log_with_neither`

A review found [two weaker tests](../../testing-recovery.md#the-changed-tests).

- The restore that spares only Parquet files is tested again, as a known issue. It [cannot be told from a crash](../../last-commit.md).
- `put_back` ran `stratum recover` if the node refused, and so passed even if no node ever mended its catalog. A refusal is right when the leader has ticked during the backup, which a test cannot prevent. Such an attempt must still recover whole, but no longer ends the test: only one in which a node mends the catalog does.
