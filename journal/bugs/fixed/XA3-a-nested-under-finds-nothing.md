# XA3: An `under:` within another relation finds nothing among many spans

- **State:** fixed
- **Test:** `search_relations::the_spans_below_a_few_are_counted_though_they_are_too_many_for_one_list`

Found by independent testing. `in_trace:(under:(name:root) name:slow)` counted 0 of 6,000 logs, with a plain 200, once over 250,000 spans were below the roots.

**Cause.** A list of spans that is too long is cut down to the search's own rows. That is right only for a relation that tests those rows, and a nested one tests other spans of their traces.

**Fix.** A relation says whether it is nested. Such a list is never cut. The range is then divided into smaller pieces, as for any relation that is too large.
