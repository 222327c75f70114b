# TB1: A count with `under:` times out when few spans have many below them

- **State:** fixed
- **Test:** `search_relations::the_spans_below_a_few_are_counted_though_they_are_too_many_for_one_list`

Independent testing found it. With 1,000 traces of 300 spans, `under:(name:job) | stats count()` got a 504.

**Cause.** While the matching spans were few, the piece was never cut. Their descendants overflowed the list, so the budget shrank to below their number, and about 1,000 tiny pieces each read all the spans.

**Fix.** After such an overflow, the piece is cut by the search's own rows, within the same budget. If its traces still have too many spans, only those of its own rows are listed, which always fit.
Cutting alone would not do: where traces overlap in time, every piece has them all.

The script that first showed it holds, in 4.9 s beside 4.2 s for its control. Against the server of 040acfe7 the test had not ended after 45 s, when it was stopped.
