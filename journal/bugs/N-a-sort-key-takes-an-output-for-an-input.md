# N: A name inside a sort key is taken for an output, though an input has that name

- **State:** partly fixed
- **Test:** `sql::scripts::sort_names`; open: `sql::scripts::known_issue_an_output_hides_an_input_that_the_text_does_not_name`, `sql::scripts::known_issue_an_output_hides_an_input_from_a_sort_key_after_parentheses`

## How it showed
In the reviews of [bare keys](N-a-bare-key-is-misread.md). In `SELECT k AS x FROM t ORDER BY x + 0`, the second `x` means the column of `t`, but the rows were sorted by the output.

## Cause
The planner looks among the outputs first. So `sql::dialect::outputs` renames an output for the time of planning if an input has its name, and it tells that from the statement's text.

## Fix
`sql::dialect::inputs` finds the columns of subqueries and `WITH` queries too.

## Still open
The rows are still sorted by the output in these forms. No fix has been tried.
- The input is an unnamed column of `VALUES`, such as `column2`.
- The input is an output in parentheses of a subquery: `FROM (SELECT k, (x) FROM t) AS u`.
- The query is in parentheses and its `ORDER BY` is outside them.
- The name is in a subquery of the sort key: `ORDER BY (SELECT x)`.

Give the output a name that no input has.
