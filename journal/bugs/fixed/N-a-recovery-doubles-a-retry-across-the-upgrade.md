# N: A recovery doubles a retry that crossed the upgrade

- **State:** fixed
- **Found by:** a tester of the fix of WR1, on real processes
- **Test:** `a_repeat_is_known_across_an_upgrade_though_its_keys_are_unsorted`. Seen to fail with the fix switched off. The case that showed the bug gave 40 rows without the fix, and 20 with it.

## How it showed
A node of c796b1d uploaded 20 logs whose keys were not sorted, and was killed before its commit. The retry went to an upgraded node. `catalog/` was then deleted, and `stratum recover` kept both files and exited with 0.

## Cause
The older file knows those logs by their [former ids](WR1-keys-in-another-order.md), and the newer file kept only their new ones.

## Fix
A file keeps the former ids too, and a recovery matches by either (`dedup/src/file_ids.rs`).

## Cost
A flushed file's lineage gains a field, which earlier releases skip. It is empty but for logs that have former ids.

## Review
The former id of a sorted block was thought to be missing from the file. It is there, and the test now has a retry whose logs come in another order.
