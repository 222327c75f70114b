# LG6: A bare bound is not compared with durations under a key's unit

- **State:** fixed
- **Test:** `search_fields::filters_sorts_measures_groups_and_values_agree_on_random_rows`

Independent testing found it. `took_ms>1s` found both 3000 and `5s`, but `took_ms>1000` only the first.

**Cause.** Numbers and durations were compiled by two functions, and only one knew of units.

**Fix.** `compile/bounds.rs` converts each bound to both kinds, where the key allows that. `took_ms:5000` still asks for that very text, as the counts of `/values` need. See [One value and one order](../../one-value-one-order.md).

**Cost.** Under such a key, a comparison also reads each value as a duration.

The test fails against the server of 040acfe7 and passes now, and the script that first showed the bug holds.
