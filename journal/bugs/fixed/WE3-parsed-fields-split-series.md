# WE3: Each log that the node parsed is a series of its own

- **State:** fixed
- **Test:** `loki::series::what_stratum_derived_splits_no_series_unless_it_is_named`

Found by independent testing. For OTLP logs without a severity, `count_over_time(…) > 10` never fired, since 20 errors were 20 series. A parsed `took=12ms` also hid a query's own capture.

**Cause.** Fields that the node had read from the body counted as structured metadata, which Loki would not have had.

**Fix.** They are now *derived* labels, as are parsed ids: filters see them, parsers overwrite them, and a series has one only if the query names it. `_types` already marks them, so stored rows are cured too.

**Cost.** A query with a parser, or with series of every label, makes one more count, of the logs that were not pushed. If there are any, it reads all their attributes, since the mark goes by a key's place. The fields of lines have no such mark, and are [known otherwise](../N-fields-of-lines-split-series.md).
