# LG3: `*:>1s` misses numbers in a key's unit

- **State:** fixed
- **Test:** `search_fields::filters_sorts_measures_groups_and_values_agree_on_random_rows`, `search_fields::one_member_must_be_within_a_range_in_the_unit_of_its_key`

Independent testing found it. `took_ms>1s` found `took_ms` = 5000, and `*:>1s` did not.

**Cause.** The rule for units was in the search's compiler, which knows no key for `*`. The scan saw the values without their keys.

**Fix.** The rule moved to `stratum_extract::Quantity`, which both use. Under a `*` the scan gives each value, and each member, the unit of its own key.

**Cost.** A comparison after `*:` now builds each row's maps, since the shortcut over stored values shows no keys. It was not measured.

The test fails against the server of 040acfe7 and passes now, and the script that first showed the bug holds.
