# SQ9: Everyday statements get a 400 that blames something else

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `sql::scripts::grammar`, `sql::scripts::orders`, `sql::scripts::rows`, `sql::scripts::lists`, `sql::scripts::time_types`. They fail on the server of c796b1d. So does `sql::scripts::unnest_over_join`.

## How it showed
`GROUP BY (a, b)`, `generate_series(1, 2) AS n`, `= ANY('{a,b}')`, `date_trunc('ms', …)`, `unnest` under an `ORDER BY` of another column, and six more were refused in DataFusion's words. A negative frame was blamed on memory.

## Cause
The planner lacks these forms. Any panic that ended in "overflow" was taken for a huge array.

## Fix
Each form is restated before it is planned, and answered. A negative frame is refused as such, and an overflow in arithmetic is no longer taken for a lack of memory.

Over a join or groups, a sort key that is not selected beside `unnest` becomes a further output, which a query around it leaves out. `coalesce(list, '{}')` reads its text as a list.
`sum((a + 1) * 2)` beside `sum(a + 1 * 2)` failed because DataFusion's names leave parentheses out. Such a statement is planned again, with names that show them. `sweep_statements.sql` has each of these.

## Cost
None.

## Review
A second engineer put 15 statements and the catalog's calls to ADBC's Flight SQL driver, and each answer had its announced schema. `FROM unnest(a_struct) AS e`, which c796b1d answered and PostgreSQL lacks, needed a name for each column. That is answered again, and so is `arrow_cast` of a sum of differences of times (`sql::scripts::unlisted`).
A third fuzzed pairs of expressions that differ only in parentheses, and found [two places where one was taken for the other](N-expressions-called-alike-are-confused.md).
