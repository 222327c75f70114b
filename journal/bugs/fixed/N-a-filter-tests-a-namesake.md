# N: A filter above a join tests the other table's column of the same name

- **State:** fixed
- **Test:** `sql::scripts::optimizer`

## How it showed
Seed 7015923 had been put down as [an unnamed failure](../N-rare-statements-fail-unnamed.md): it compared two kinds of text. Its plan showed that `t12.c0 >= ...` was tested on `t1.c0`.
With two columns of one type there is no error, and rows are lost. `a FULL JOIN b ... WHERE b.n = 3 OR b.n = 1 AND b.n IN (a correlated subquery)` gave one row of two.

## Cause
DataFusion moves filters down twice, in the logical plan and in the physical one. The second time it finds their columns again by name, and physical names have no table. That goes wrong where one filter
lies right on another above a join, as it does above rows that are recorded for a correlated subquery.

## Fix
The physical rule is left out (`sql::dialect::rules`). It is meant for scans that take physical filters, and ours take theirs from the logical plan.

## Cost
Two filters in a row stay two operators. No cost was seen in 23 ordinary statements on 4 million records: filtered joins of logs and spans, top tens, and filters over subqueries, unions, groups and windows.
Each was put five times to 5c287dd and to the fix in turn, with the cache off, on a busy machine.

| | before | after |
|---|---|---|
| the plan's operators, the files read and the answer | | the same for all 23 |
| bytes read | | the same for 17. The others differ either way, as they do between runs of one build |
| sum of the median times | 6.7 s | 6.9 s |
| sum of the mean CPU times | 3.3 s | 3.0 s |
| peak resident memory with `--memory 3GiB` | 701 MiB | 628 MiB |
| the same with `--memory 256MiB`, in one pass | 183 MiB | 185 MiB |

In that pass both builds refused a `lag` over all logs for want of memory, and the old one a `DISTINCT ON` too. On fresh nodes both answered them, three times of three.

## Review
A second engineer measured the cost, and checked that no operator of ours takes a physical filter. Dynamic filters, which the rule also carries, were off already. Nothing broke.
