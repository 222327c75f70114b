# N: A few valid statements fail in DataFusion's words

- **State:** partly fixed
- **Test:** `sql::scripts::outer_items`; open: `sql::scripts::known_issue_a_date_plus_a_number_cannot_be_rolled_up`

## How it showed
Of 50,200 random queries, 7 got a 400 that does not name the construct. None is a wrong answer.

| seeds | |
|---|---|
| 8000045, 8019167, 8016891 | Inside `ARRAY[...]`, a column of an outer query, or a `WITH` query, is not found |
| 8017006, 8018696, 8014843 | A key of `ROLLUP` or `CUBE` that is a date plus a number, or a subscript of an expression in parentheses |
| 7015923 | `string_agg`, ordered by a `CASE` of two kinds of text |

## Cause
The planner plans a list's items without their context. The others were not looked into.

## Fix
`ARRAY[...]` of anything but literals becomes a call of `make_array`.

## Cost
None.

## Still open
The second and third rows. So too a bare key of `USING` in a subquery, or beside `a.k` in the outputs, and a division by zero in a correlated subquery for a row that `CASE` keeps from it.
Work the value out in a subquery first.

## Review
A second engineer fixed the first row, and found the last three cases.
