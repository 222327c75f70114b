# N: `verify` calls a sound catalog damaged while nodes write to it

- **State:** fixed
- **Found by:** a tester of the fix of RC10
- **Test:** `system::slate_reader::tests::a_reader_sees_nothing_that_is_written_after_it_is_opened`. It was seen to fail without the fix. On real nodes, one run of `verify` in ten to twenty failed.

## How it showed
Beside nodes that took writes, `stratum verify` said that `the entries in catalog/ do not add up`, and advised stopping every node for a recovery.

## Cause
It read the head, and then the entries, from a reader of SlateDB's that was to look for newer rows once an hour. But the first look comes at once, so the entries could be newer than the head. A node without a leader reads in the same way.

## Fix
The reader has a clock whose tickers never tick (`catalog/src/system/slate_reader.rs`).
