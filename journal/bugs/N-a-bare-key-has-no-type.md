# N: Arithmetic on a bare key of `USING` is DataFusion's, not PostgreSQL's

- **State:** fixed
- **Test:** `sql::scripts::joins`

## How it showed
Random seed 11002100 failed on `flags * INTERVAL '1 day'` after `JOIN ... USING (flags)`. The same cause gave wrong answers, after a `NATURAL` join too: a date plus five hours stayed at midnight,
and a decimal 2 divided by 3 was 0.66666.

## Cause
Operators are corrected by the types of their operands while the statement is planned. Both tables have the key, so its bare name had no type yet, and the correction was skipped.

## Fix
While an operator is planned, a name that two tables share has the type of the left one's column, which is the column that the planner picks later (`sql::dialect::operators`).

## Cost
None.

## Review
Nobody else has tried to break this fix.
