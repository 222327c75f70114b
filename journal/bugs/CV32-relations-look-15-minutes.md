# CV32: A negated relation is wrong for a trace that is longer than its reach

- **State:** no bug
- **Test:** `search_relations::a_relation_sees_only_the_spans_within_the_reach_that_its_answer_states`

An independent reading of the journal and the manual listed it. `in_trace:` and `under:` look for spans up to 15 minutes outside the range. So `-in_trace:(name:retry)` lists a span whose retry was half an hour earlier. The answer's `related`, the web UI and the command line all state the reach.

**Tried and failed.** With a reach of 30 days, the relation is exact. But it first looks for the matching spans, and so reads the whole store. On ten days of spans, `-in_trace:(name:retry)` over the last half hour read 7.8 MB in all 11 files, against 0.6 MB in 2. That grows with the store and not with the range, so searches that are answered rightly today would time out.

**Not built.** The traces of the search's own rows could be looked up in the index at any time, but only up to 1,000 of them. The rows that match would then depend on their number, and on the page.

The same entry named `extract`, which is [fixed](fixed/KN37-extract-divides-as-an-integer.md), and that `0.5` is a float in SQL, which stays a listed difference.

## Outcome
Each answer states the reach, and the test now asserts that.
