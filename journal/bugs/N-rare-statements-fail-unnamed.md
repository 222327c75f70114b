# N: A few valid statements fail in DataFusion's words

- **State:** open
- **Test:** `sql::scripts::known_issue_a_list_cannot_hold_an_outer_column`

## How it showed
Of 50,200 random queries, 7 got a 400 that does not name the construct. None is a wrong answer.

| seeds | |
|---|---|
| 8000045, 8019167, 8016891 | Inside `ARRAY[...]`, a column of an outer query, or a `WITH` query, is not found |
| 8017006, 8018696, 8014843 | A key of `ROLLUP` or `CUBE` that is a date plus a number, or a subscript of an expression in parentheses |
| 7015923 | `string_agg`, ordered by a `CASE` of two kinds of text |

## Cause
Not looked into. The first seems to be the planner, which plans a list's items without their context.

## Fix
Not attempted.

## Cost
None.

## Still open
All of them. Work the value out in a subquery first.
