# LG8: `/values` leaves out the resource where an attribute has its name

- **State:** fixed
- **Test:** `search_fields::filters_sorts_measures_groups_and_values_agree_on_random_rows`

Independent testing found it. Ten logs had `zone=us` in their resource, and nine `zone=eu` as an attribute. `/values` counted `us` once, and `zone:us` found ten.

**Cause.** `/values` grouped by a step's value, which is the first place that has one.

**Fix.** It groups by `Scalar::Union` of the places: their one value if they agree, or else a list, whose members were already counted one by one.

**Turned down.** A key for each place needs no new scalar. But it needs all the groups even where the places agree, and would have refused an id that is in both.

**Cost.** The limit of 100,000 values for a field with lists now also holds where a row's places differ. Those counts were wrong before.

The test fails against the server of 040acfe7 and passes now, and the script that first showed the bug holds.
