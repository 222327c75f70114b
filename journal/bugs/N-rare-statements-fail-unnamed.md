# N: A few valid statements fail in DataFusion's words

- **State:** partly fixed
- **Test:** `sql::scripts::outer_items`, `sql::scripts::rollup_keys`, `sql::scripts::joins`, `sql::scripts::keys`; open: `sql::scripts::known_issue_a_key_of_rollup_cannot_start_with_a_parenthesis`, `sql::scripts::known_issue_a_subquery_does_not_find_a_bare_key_of_using`, `sql::scripts::known_issue_case_does_not_guard_a_correlated_subquery`, `sql::scripts::known_issue_an_aggregate_ordered_by_an_attribute_may_not_be_planned`

## How it showed
Of 50,200 random queries, 7 got a 400 that does not name the construct. Statements written by hand found more.

## Cause
| seeds | | cause |
|---|---|---|
| 8000045, 8019167, 8016891, 8014843 | Inside `ARRAY[...]`, a column of an outer query, or a `WITH` query, is not found | The planner plans a list's items without their context |
| 8017006, 8018696, 11011704 | A key of `ROLLUP` or `CUBE` that is a date plus a number | Type coercion changes the key's name |
| 7015923 | Two kinds of text are compared | [A wrong answer](N-a-filter-tests-a-namesake.md) that happened to fail |
| | `a.k` among the outputs, beside another that is called `k` | A schema cannot hold both names |
| | `USING` of intervals, in a statement with a subquery | The keys were replaced by their lengths, and `USING` must have plain columns |

## Fix
`ARRAY[...]` of anything but literals becomes a call of `make_array`. A computed key of a grouping set gets an alias (`sql::dialect::grouping_sets`). The output `a.k` is called `"a.k"` where `k` is taken.
A join whose keys are replaced becomes one with `ON`. A [bare key](N-a-bare-key-is-misread.md) is found beside `||` or a minus sign, in a later `ON`, and in most subqueries.

## Cost
None.

## Still open
Each is a 400. Only the last has come up in a random query. No fix has been tried for what remains.

| | instead |
|---|---|
| A key of `ROLLUP` or `CUBE` that starts with a parenthesis and goes on after it, as `(a + 1) * 2` does, is a syntax error. The parser takes it for a list of keys | Put the whole key in parentheses |
| A subquery does not find the bare key of a `RIGHT`, `FULL` or `NATURAL` join, of one in parentheses, or of a `LEFT` join that is not the first. A bare key is a duplicate beside `a.k` in the outputs of an inner join, and is not matched within an expression that both `SELECT DISTINCT` and `ORDER BY` have | Put its table's name before it |
| A correlated subquery is worked out for the rows that `CASE` keeps from it too, so it may divide by zero | Divide by `nullif(k, 0)` |
| Seeds 12045430 (at e3ae1b8 too), 15030212 and 15030252: a grouped `string_agg` near an outer join, ordered by a `CASE` that tests an attribute or an interval. DataFusion's last check finds that the sort's key is not the aggregate's, though they print alike | Work the key out in a subquery |

For the last, a projection of the keys below the aggregate, among the `cautious_rules`, should do.

## Review
A second engineer fixed the first row of the causes. A third reran the seeds, and fixed the other rows. A fourth put eight statements of those rows' kinds to PostgreSQL.
Seven agreed, and one with the same key twice in a `ROLLUP` was refused by name, as before.
