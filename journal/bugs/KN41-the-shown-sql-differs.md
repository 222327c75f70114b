# KN41: The SQL that is shown for a search gives another answer

- **State:** partly fixed
- **Test:** `search_ratios::the_sql_of_a_constant_and_of_an_overflow_gives_the_same`, `search_corners::known_issue_the_sql_keeps_other_logs_of_one_time`

An independent reading of the journal and the manual listed it. For `stats 1` the SQL had a row for each log. After an overflow it gave 0 for null. And among logs of one time, its `LIMIT` kept others than the search.

**Fix.** A step of constants alone gets a `HAVING`, which makes one group. A formula and each divisor within it pass through `as_number`, which makes NULL of what is not finite.

**Left.** SQL cannot name the order of arrival. That needs `_arrival` and `_place` as columns that `*` leaves out, which DataFusion does not have. The manual states this exception.

The first test fails against the server of 040acfe7 and passes now. The script that showed the bug still fails, on the limit alone.
