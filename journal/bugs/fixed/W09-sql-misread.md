# W09: Clauses and expressions are misread

- **State:** fixed
- **Test:** `sql::scripts::clauses`, `sql::scripts::expressions`

## How it showed
`10^9` was XOR, a subquery's `ORDER BY` was dropped, `IS DISTINCT FROM` swallowed an `AND`, a cast to an integer cut the fraction off: 35 cases.

## Cause
DataFusion's grammar, planner, casts and functions differ from PostgreSQL's, and our only reference was DuckDB, on the few forms that we generated.

## Fix
Each class has a module in `sql::dialect`, whose table lists them. A recursion that would lose fractions is refused by name. Three other constructs were too, and
[are now answered](../N-right-answers-became-refusals.md). `min` and `max` by group order NaN as sorts do, in scans too.
`sql::expressions_and_queries_agree_with_postgresql_or_are_refused_by_name` compares with a real PostgreSQL.

## Cost
JSON functions read the whole text once more, to see that it is JSON. A sliding sum or deviation of floats takes longer, and its statement is not shuffled, nor is one with an ordered
`DISTINCT` aggregate. `$1` in a replacement is now plain text: write `\1`. `FLOAT` has 64 bits, and ranks and lengths are signed. A search's SQL starts a regular expression
that has a `.` with `(?-s)`.

## Review
A second engineer found that a product of two decimal quotients, with 16 places each, overflowed at a million. A product with over 20 places now has 76 digits.
A product of two averages of decimals that a subquery supplies can still be refused as an overflow.
Where a statement has a construct that the dialect corrects, the engine's fuzzer now compares with DataFusion under our own dialect. That still checks the optimiser and the scans,
but what the construct means is checked only by the scripts and against PostgreSQL.
