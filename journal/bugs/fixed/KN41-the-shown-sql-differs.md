# KN41: The SQL that is shown for a search gives another answer

- **State:** fixed
- **Test:** `search_ratios::the_sql_of_a_constant_and_of_an_overflow_gives_the_same`, `search_corners::the_sql_keeps_the_same_rows_of_one_time`

An independent reading of the journal and the manual listed it. For `stats 1` the SQL had a row for each log. After an overflow it gave 0 for null. And among rows of one time, its `LIMIT` kept others than the search.

**Fix.** A step of constants alone gets a `HAVING`, which makes one group. A formula and each divisor within it pass through `as_number`, which makes NULL of what is not finite.

SQL cannot name the order of arrival, and need not. Where it sorts logs by their time under a `LIMIT`, the planner adds `_arrival` and `_place` as the last keys, and drops them again above the sort. Spans have no such order, so the SQL of a search with a `limit` names the columns by which the search breaks their ties.

**Turned down.** To show those two as columns would need `*` to leave them out, which DataFusion cannot do.

**Cost.** Such a statement reads two more columns of integers. It was not timed.

**Limits.** Logs of release 0.1 have no order of arrival, so [among those](../KN45-old-rows-keep-their-reading.md) the two may still keep different ones. So may the 100 spans of a search that states no limit.

The first test fails against the server of 040acfe7, and the second against that of 9b607ce3. The script that showed the bug holds.
