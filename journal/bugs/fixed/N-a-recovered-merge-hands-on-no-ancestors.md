# N: `recover --keep-all` doubles rows that were merged again after an earlier recovery

- **State:** fixed
- **Found by:** random histories of losses and returns, on 831e09a and on 08b98cda (seed 629)
- **Test:** `tests::recovery::a_merged_file_that_was_recovered_hands_on_its_ancestors` in `stratum-compact`, which was seen to fail without the fix. In the store that showed it, such a merge of 08b98cda named no ancestor

## How it showed
A store was recovered, and ran on. An older backup was synced into it, and some files were lost. `recover --keep-all` then kept 38 rows twice, with exit 3. An earlier such history had doubled about 300, and did not repeat.

## Cause
A recovery lists a merged file as if no merge lay behind it, since its bytes do not tell how many do. The next merge took it for a flushed file, and so named none of its [ancestors](N-a-backup-misses-a-merge.md). Once it was lost, nothing tied that merge's output to the flushes that the backup brought back.

## Fix
A merge reads the lineage of every input, unless that is listed as a flush and is too long for a merged file's.

## Cost
A first merge decodes up to 64 KiB more for each input.

## Review
A second engineer checked by reading that a flush's damaged lineage still stops no merge.
