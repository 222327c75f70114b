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
An `EXCEPT` or `INTERSECT` of different types that cannot be planned apart from its statement is refused by name. Two kinds are known, and 3207f60 answered both.
One is a subquery that reads an outer column from a pipe operator, or from the `ORDER BY` of a set operation. In the other, the operation lies on the right of another, and two of its outputs differ only in a cast.

## Review
The first fix cast the result after the statement had been planned. A second engineer put 52 statements to it and to PostgreSQL, and 19 answers differed.
`AT TIME ZONE`, a key of `USING` and the quotient of a decimal had been planned for the left's type. `REAL`, lists, NULL and quoted literals were not widened. A recursion dropped the hours that it added to a date.
That engineer wrote the present fix, with which none of the 52 is answered wrongly.

A third put some 200 set operations, most of them over `logs` and `spans`, to PostgreSQL and to 3207f60. Three plans with a filter or a limit above a union were the same as before.
These faults were fixed, each with a case in `set_types.slt` that was seen to fail before:

- Any text beside a number or a time was cast to it, so `SELECT attributes['code'] ... EXCEPT SELECT 200` turned `'007'` into 7. Only a quoted literal is now.
- `|> EXCEPT` and `|> INTERSECT` of different types were refused. They are now restated without the pipe.
- So was one on the right of another set operation, if it repeated an output, as in `SELECT 0, 0`. The second now gets a number. That also answers `SELECT time, NULL, NULL ... UNION ALL ...`, and a recursion from `SELECT 1, 1`, which 3207f60 did not.
- A union of NULL and a struct failed if a field's name had a quote or a backslash.
- A float that was not on the left of a `UNION` was rounded away from zero by a cast to an integer, and not to even. 3207f60 did that too.

With a lightly optimised build on a busy machine, against the fully optimised 3207f60, a chain of 100 `UNION ALL`s took 0.06 s for 0.05, one of 2,000 took 15 s for 5.5, and one of 150 `EXCEPT`s 1.6 s for 0.3 (one run each).

Another engineer read those mends, and found no fault in [106 hand-written statements and 2,000 random ones](../N-rare-statements-fail-unnamed.md#review). `EXCEPT` or `INTERSECT` of a text column and a number, which PostgreSQL refuses,
is answered as by 3207f60: the text `1` matches the number.
