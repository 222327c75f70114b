# SQ9: Everyday statements get a 400 that blames something else

- **State:** partly fixed
- **Found by:** a tester of c796b1d
- **Test:** `sql::scripts::grammar`, `sql::scripts::orders`, `sql::scripts::rows`, `sql::scripts::lists`, `sql::scripts::time_types`. They fail on the server of c796b1d. Open: `sql::scripts::known_issue_unnest_over_a_join_cannot_be_sorted_by_an_unselected_column`

## How it showed
`GROUP BY (a, b)`, `generate_series(1, 2) AS n`, `= ANY('{a,b}')`, `date_trunc('ms', …)`, `unnest` under an `ORDER BY` of another column, and six more were refused in DataFusion's words. A negative frame was blamed on memory.

## Cause
The planner lacks these forms. Any panic that ended in "overflow" was taken for a huge array.

## Fix
Each form is restated before it is planned, and answered. A negative frame is refused as such, and an overflow in arithmetic is no longer taken for a lack of memory.

## Cost
None.

## Still open
The sort is moved before an `unnest` only in a query of one table that has a name. Over a join or a subquery without an alias, a sort key that is not selected is still a 400 that misses the column. Select the key too.

## Review
A second engineer put 15 statements and the catalog's calls to ADBC's Flight SQL driver, and each answer had its announced schema. `FROM unnest(a_struct) AS e`, which c796b1d answered and PostgreSQL lacks, now needs a name for each column.
