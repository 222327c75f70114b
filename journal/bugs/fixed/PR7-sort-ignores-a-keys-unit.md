# PR7: `sort` does not compare durations with numbers in a key's unit

- **State:** fixed
- **Test:** `search_fields::filters_sorts_measures_groups_and_values_agree_on_random_rows`

Independent testing found it. `max(took_ms)` was 5000, of `5s`, but `sort -took_ms` named 3000 as the slowest.

**Cause.** Numbers and lengths of time were separate sort keys.

**Fix.** The first key is now `quantity::in_unit`, which is what measures take. See [One value and one order](../../one-value-one-order.md).

The test fails against the server of 040acfe7 and passes now, and the script that first showed the bug holds.
