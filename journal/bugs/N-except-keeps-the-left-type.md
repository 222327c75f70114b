# N: `EXCEPT` and `INTERSECT` keep the type of their left side

- **State:** fixed
- **Test:** `sql::scripts::keys`, `sql::scripts::except_of_dates`, `sql::scripts::recursion_from_except`, `sql::scripts::set_types`. The last three were seen to fail with 3207f60

## How it showed
Seeds 34003095 and 34003201 of `postgres_names.py`. `SELECT k / 2 FROM (SELECT 3 AS k EXCEPT SELECT 1.5::float) AS t` gave 1, where PostgreSQL gives 1.5. Commit 646a48f gives 1 too.

## Cause
DataFusion plans both as a semi or anti join. It compares the two sides in their common type, but hands on the left's columns as they are. So the division was one of integers.

## Fix
`sql::dialect::names::set_types` plans each set operation on its own first. Where the right side has the wider type, it writes a cast of the left into the statement. So whatever reads the result is planned for the right types.
It does the same for the outputs of a `UNION`, which DataFusion gives the left's types until the whole plan is coerced, and for the first term of a recursion, whose types the work table takes.
A `BIGINT` beside an unsigned one stays as it is, since the rule of `UNION` would make it a decimal.

## Cost
Each set operation, and the first term of each recursion, is planned once more. On a busy machine and a lightly optimised build, a chain of 60 `EXCEPT`s took 0.35 s where it took 0.09, and one of 500 `UNION`s 1.8 s where it took 1.3 (one run each).
`ORDER BY t.k` after an `EXCEPT` of different types no longer finds `t`, as in PostgreSQL. Write `ORDER BY k`.
An `EXCEPT` or `INTERSECT` of different types that cannot be planned apart from its statement is refused by name. No such statement is known.

## Review
The first fix cast the result after the statement had been planned. A second engineer put 52 statements to it and to PostgreSQL, and 19 answers differed.
`AT TIME ZONE`, a key of `USING` and the quotient of a decimal had been planned for the left's type. `REAL`, lists, NULL and quoted literals were not widened. A recursion dropped the hours that it added to a date.
That engineer wrote the present fix, with which none of the 52 is answered wrongly. It has had no review.
