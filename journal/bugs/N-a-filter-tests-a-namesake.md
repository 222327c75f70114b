# N: A filter above a join tests the other table's column of the same name

- **State:** fixed
- **Test:** `sql::scripts::optimizer`

## How it showed
Seed 7015923 had been put down as [an unnamed failure](N-rare-statements-fail-unnamed.md): it compared two kinds of text. Its plan showed that `t12.c0 >= ...` was tested on `t1.c0`.
With two columns of one type there is no error, and rows are lost. `a FULL JOIN b ... WHERE b.n = 3 OR b.n = 1 AND b.n IN (a correlated subquery)` gave one row of two.

## Cause
DataFusion moves filters down twice, in the logical plan and in the physical one. The second time it finds their columns again by name, and physical names have no table. That goes wrong where one filter
lies right on another above a join, as it does above rows that are recorded for a correlated subquery.

## Fix
The physical rule is left out (`sql::dialect::rules`). It is meant for scans that take physical filters, and ours take theirs from the logical plan.

## Cost
Two filters in a row stay two operators. Not measured.

## Review
Nobody else has tried to break this fix.
