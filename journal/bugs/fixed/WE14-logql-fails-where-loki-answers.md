# WE14: LogQL fails where Loki answers

- **State:** fixed
- **Test:** `loki::series::series_are_grouped_paired_and_ordered_as_in_loki`, `tests::labels_of_stages`

Found by independent testing. One cut line, one line of text or one line 130 deep failed a whole panel. `series` with `{app=~".*"}`, the size `1M` and a range in parentheses were refused.

**Cause.** Loki tells its parsers which labels a metric needs, and they stop once they have those. We imitated only the case in which none is needed. The other three were gaps in the grammar.

**Fix.** `loki/src/narrowing.rs` gives each range its needs, and every task of the range carries them. The grammar has the three forms.

Two suspicions of the same test were mended with it. `regexp` with a count such as `.{1,200}` refused a line of 60 kB, since its cost was guessed from its memory; it now uses the bound that searches have. And a stream's label that `label_format` had overwritten did not give a parser's value the suffix `_extracted`.
