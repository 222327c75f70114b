# CV32: A negated relation is wrong for a trace that is longer than its reach

- **State:** open
- **Test:** `search_relations::known_issue_a_negated_relation_misses_a_span_far_outside_the_range`

An independent reading of the journal and the manual listed it. `in_trace:` and `under:` look for spans up to 15 minutes outside the range. So `-in_trace:(name:retry)` lists a span whose retry was half an hour earlier. The answer's `related`, the web UI and the command line all state the reach.

**Not tried.** The traces of the search's own rows could be looked up in the index at any time, but only while they are few. The rows that match would then depend on their number, and on the page.
Looking for the matching spans in the whole store is exact, and reads 30 days for each search.

The same entry named `extract`, which is [fixed](KN37-extract-divides-as-an-integer.md), and that `0.5` is a float in SQL, which stays a listed difference.
