# N: `array_agg(DISTINCT x)` lists equal sets differently

- **State:** fixed
- **Found by:** a developer, who put statements to 831e09a and to PostgreSQL
- **Test:** `sql::scripts::aggregate_orders`, which was seen to fail on the server of 831e09a

## How it showed
`string_agg(DISTINCT service, ',')` gave `web,api` for one trace and `api,web` for another, so a count of traces by their services split each group. PostgreSQL sorts the values.
And `string_agg(a, ',' ORDER BY 1, b)` sorted by the table's first column, where the 1 is a constant.

## Cause
DataFusion keeps distinct values in a hash set. Its planner takes a number in an aggregate's `ORDER BY` for a position.

## Fix
The values are sorted as the result is made (`sql::dialect::aggregates`). Such a number is dropped (`syntax`).

## Cost
A statement with such an aggregate is not shuffled.

## Review
A second engineer put 1,000 random lists to PostgreSQL, some of them shuffled. `(array_agg(DISTINCT x))[1]` still gave any value, since the planner makes `nth_value` of it, and a list beside `corr(DISTINCT …)` lost its `DISTINCT` and so its order.
Both are fixed, with cases in the same test.

Distinct lists, structs and maps were still in no order on 08b98cd, and so were intervals beside another distinct aggregate. All are now sorted. `NULLS FIRST` or `NULLS LAST` also moved the NULLs within each list, so it is refused by name where it is not the default.
