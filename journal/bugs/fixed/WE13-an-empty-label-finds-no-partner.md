# WE13: An empty label finds no partner in a ratio

- **State:** fixed
- **Test:** `loki::series::series_are_grouped_paired_and_ordered_as_in_loki`

Found by independent testing. A ratio by `tenant` left out the requests without one, since one side had `tenant=""` and the other no such label.

**Cause.** Series were paired by all their labels. Loki leaves out the empty ones.

**Fix.** So do we, for every operator, and in the labels of its result.
