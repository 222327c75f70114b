# PG13: With a rule, a wrong bucket clock empties answers without marking them

- **State:** fixed
- **Test:** `accidents::present::an_answer_is_stale_if_a_rule_hides_its_records_by_only_one_of_two_clocks`

Independent testing set the bucket's clock 10 days ahead, in a store of 3 days with a rule of 400. Counts were 0, and not stale.

**Cause.** The times in doubt ended where the longest retention hides rows.

**Fix.** They end at `Snapshot::all_shown_from`, which also heeds the shortest rule, and a query notes when it asks for anything older. That covers all services, so while the clocks disagree a few more answers are marked than need be.
Writes are still acknowledged then, which is right: they are stored, and no floor rises by a disputed time.

On 0.2.0 the test was still waiting for its condition when it was stopped, after over a minute. The outside script failed before and holds now.
