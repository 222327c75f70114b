# WE9: Each line of a loaded file is a series of its own

- **State:** fixed
- **Test:** `loki::series::what_stratum_derived_splits_no_series_unless_it_is_named`

Found by independent testing. With twelve loaded errors, `count_over_time(…) > 10` never fired.

**Cause.** The loader's `log.record.uid` counted as structured metadata.

**Fix.** It is a [derived label](WE3-parsed-fields-split-series.md), and so is each attribute that begins with `stratum.`, such as the stated time of a line from the future.

**Cost.** A uid that a program sent itself is derived too, since a row does not say who made it.
