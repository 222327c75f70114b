# PR6: A descending sort of groups puts texts above the largest number

- **State:** fixed
- **Test:** `search_fields::filters_sorts_measures_groups_and_values_agree_on_random_rows`

Independent testing found it. `sort -size | limit 2` gave the two largest numbers of rows, but `n/a` and `-` of groups.

**Cause.** The order was written three times: for the scan, for groups in memory, and for their SQL.

**Fix.** `order.rs` gives one list of forms, from which all three follow. See [One value and one order](../../one-value-one-order.md).

The test fails against the server of 040acfe7 and passes now, and the script that first showed the bug holds.
