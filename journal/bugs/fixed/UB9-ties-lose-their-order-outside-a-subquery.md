# UB9: The order of logs of one time does not carry out of a subquery

- **State:** fixed
- **Test:** `search_corners::the_order_of_ties_carries_out_of_a_subquery`
- **Caused by a fix:** a gap in that of [KN41](KN41-the-shown-sql-differs.md)

Independent testing put a `WHERE` and a `LIMIT 5` around `SELECT body FROM logs ORDER BY time DESC LIMIT 200`. Logs of one time came in another order than they were sent in, and with many ties other rows were kept. Release 0.2 does not order ties at all.

**Cause,** by reading. `Lowering::top` drops the columns of arrival and place just above its sort, so the sort that carries the subquery's order outward has only `time`.

No fix was tried. One would carry those two columns up to the outer sort.

## Outcome
`sql::ties` follows the key of an outer sort, window or ordered aggregate down to the subquery's sort. If it is that sort's `time`, the two columns are carried up and added to each order on the way. A window that looks at peers, as `rank()` does, is left alone.
Adding the keys before the dialect hands the order on was turned down, since the tables would have needed two columns that `SELECT *` must not show. A join or a recorded `WITH` query in between still ends the order of ties.
