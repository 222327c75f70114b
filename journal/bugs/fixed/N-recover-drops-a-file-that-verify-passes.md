# N: A flipped bit in Parquet's footer passes `verify`, and costs a recovery the whole file

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `data::lineage::tests::a_file_describes_itself_though_parquets_footer_is_damaged`. The old code loses the file for most of those bits.

## How it showed
`--keep-all` kept 200 of 300 records, though every row was sound.

## Cause
A recovery found our footer only by parsing all of Parquet's.

## Fix
It falls back on the one key and value that it needs. If those 40 bytes are damaged, `verify` now says so.
