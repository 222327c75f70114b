# N: `row_number() OVER ()` after `count(*) OVER ()` ignores a subquery's order

- **State:** fixed
- **Found by:** a tester of the fix of SQ10
- **Test:** `sql::scripts::orders`. Its new statements were seen to fail on a server without this fix.

## How it showed
`SELECT count(*) OVER (), row_number() OVER () FROM busiest` numbered the rows in any order, and so did `lag` and running sums. With the total last, they were right. Commit c796b1d is wrong too.

## Cause
Calls with one `OVER` clause share an operator, which sorts for its first call alone. Only the calls that depend on the order were given it.

## Fix
The calls that inherit an order get an operator of their own (`sql::dialect::ordered_input`).

## Cost
One more operator in such a plan.
