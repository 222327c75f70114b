# WE8: A `sort` is undone by what surrounds it

- **State:** fixed
- **Test:** `loki::series::series_are_grouped_paired_and_ordered_as_in_loki`

Found by independent testing. `sort_desc` within `label_replace`, before `or vector(0)` or before a division came back in the order of labels.

**Cause.** `joined` gathered series in a sorted map.

**Fix.** It keeps each series in the place of its first part. As in Loki, an instant's answer is sorted by labels only if the query has no sort.
