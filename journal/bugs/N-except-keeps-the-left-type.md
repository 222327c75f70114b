# N: `EXCEPT` and `INTERSECT` keep the type of their left side

- **State:** partly fixed
- **Test:** `sql::scripts::keys`; open: `sql::scripts::known_issue_except_leaves_a_date_a_date_beside_a_timestamp`

## How it showed
Seeds 34003095 and 34003201 of `postgres_names.py`. `SELECT k / 2 FROM (SELECT 3 AS k EXCEPT SELECT 1.5::float) AS t` gave 1, where PostgreSQL gives 1.5. Commit 646a48f gives 1 too.

## Cause
DataFusion plans both as a semi or anti join. It compares the two sides in their common type, but hands on the left's columns as they are. So the division was one of integers.

## Fix
`sql::dialect::set_operations` casts an integer to a decimal or a float, and a decimal to a float, if that is what the right side has.

## Cost
The types of both sides are worked out once more while the statement is planned.

## Still open
Only kinds of number are widened. A date stays a date beside a timestamp, and an `INT` an `INT` beside a `BIGINT`. If a side's types cannot be worked out that early, the left's are kept.

## Review
None yet.
