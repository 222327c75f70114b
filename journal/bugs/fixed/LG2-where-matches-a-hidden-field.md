# LG2: A filter after `parse` still matches the stored field that the line hides

- **State:** fixed
- **Test:** `search_fields::filters_sorts_measures_groups_and_values_agree_on_random_rows`

Independent testing found it. With `region=us` in the resource and `eu` in 7 of 10 lines, `stats by region` gave 7 and 3, but `where region:us` kept all 10.

**Cause.** A step's value took the first place that had one, which hides. A filter was given a flat list of all the places, and tested each.

**Fix.** That list is now private to `Field`. Filters call `any_place` and `any_member`, which test the stored places only in rows whose text lacks the key.

**Cost.** After `parse json`, such a filter also asks whether the line has the key, unless no stored value passes.

The test fails against the server of 040acfe7 and passes now, and the script that first showed the bug holds.
