# N: `EXCEPT` and `INTERSECT` keep the type of their left side

- **State:** partly fixed
- **Test:** `sql::scripts::keys`, `sql::scripts::except_of_dates`; open: `sql::scripts::known_issue_except_at_the_start_of_a_recursion_leaves_a_date_a_date`

## How it showed
Seeds 34003095 and 34003201 of `postgres_names.py`. `SELECT k / 2 FROM (SELECT 3 AS k EXCEPT SELECT 1.5::float) AS t` gave 1, where PostgreSQL gives 1.5. Commit 646a48f gives 1 too.

## Cause
DataFusion plans both as a semi or anti join. It compares the two sides in their common type, but hands on the left's columns as they are. So the division was one of integers.

## Fix
`sql::dialect::set_operations` casts an integer to a decimal or a float, and a decimal to a float, if that is what the right side has.
It also casts a date to a timestamp, and an integer to a wider one, by the rule that `UNION` follows. A `BIGINT` beside an unsigned one stays as it is, since that rule would make it a decimal.

A recursion reads its last round in the types that it was first planned with. So what is widened within one of its terms is cast back at the end of that term, unless that could drop a fraction.

## Cost
The types of both sides are worked out once more while the statement is planned, and twice more within a recursion.
A recursion whose first term is an integer `EXCEPT` a float gets a 400. Cast the left side to `DOUBLE`.

## Still open
A recursion whose first term is an `EXCEPT` or `INTERSECT` has the types of that term's left side: a date stays a date beside a timestamp, and an `INT` an `INT` beside a `BIGINT`. Cast the left side.
A cure must put the cast into the statement before the recursion is planned, and was not tried. If a side's types cannot be worked out early, the left's are kept too.

## Review
None yet.
