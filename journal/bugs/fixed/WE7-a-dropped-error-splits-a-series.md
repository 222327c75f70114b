# WE7: A dropped error still splits a series

- **State:** fixed
- **Test:** `loki::series::series_are_grouped_paired_and_ordered_as_in_loki`

Found by independent testing. After `| json | logfmt | drop __error__`, a mean `by (app)` had two series.

**Cause.** `__error_details__` outlived every grouping.

**Fix.** It stays only beside `__error__`, or where nothing is grouped.
