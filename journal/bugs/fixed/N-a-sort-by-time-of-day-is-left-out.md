# N: A sort by the time of day is left out

- **State:** fixed
- **Test:** `sql::scripts::functions`

## How it showed
`ORDER BY t::time` over rows that were already sorted by `t` gave 23:00 before 00:00. It is DataFusion's issue 25506.

## Cause
DataFusion believes that every cast between temporal types keeps the order.

## Fix
The operand of that cast passes through a function of whose order it knows nothing (`sql::dialect::casts`).

## Cost
None.
