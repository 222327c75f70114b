# L19: `recover` calls a sound flush of over 8M rows damaged

- **State:** fixed
- **Test:** `data::lineage::tests::a_flush_of_any_number_of_rows_can_be_described`

## How it showed

One request of over 8,388,608 tiny logs was acknowledged. `stratum recover` left its file out as damaged, and said that the store could be served.

## Cause

A flushed file's lineage has a position for each row, and its reader unpacked at most 8M numbers.

## Fix

The bound is the file's own number of rows, so files that are already stored are read too. And whatever a recovery cannot read is now a doubt (L03): it stops, and even `--keep-all` saves a copy.

## Cost

None.

## Review

A second engineer ran the original case again after the later changes to ids. It held.
