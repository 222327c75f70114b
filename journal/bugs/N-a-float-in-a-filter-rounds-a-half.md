# N: A float in a `FILTER` changes how a half is rounded

- **State:** partly fixed
- **Found by:** a tester of 08b98cd. The `FILTER` repeated on c796b1d, and the window did not
- **Test:** `sql::scripts::case_types`, whose last statement was seen to fail on the server of 08b98cd. Open: `sql::scripts::known_issue_a_half_beside_a_literal_that_is_cast_to_a_float_is_rounded_up`

## How it showed
`(avg(n) FILTER (WHERE f::float8 > 1))::int` of 2 and 3 was 2, where PostgreSQL gives 3. So was a window that is ordered by a float.

## Cause
A half is rounded to even only if it is a float in PostgreSQL too. We judged that by any cast to a float within the value, but for the conditions of a `CASE`.

## Fix
Only the parts that give the value its type count: the arguments of an aggregate or a window function, and nothing within a value that is no float (`sql::dialect::casts`).

## Still open
`(n / 2::float8)::int` of 5 is 3, where PostgreSQL gives 2, as in c796b1d. Once types are coerced, the cast of an integer literal looks like a coercion. Write `n::float8 / 2`.
A fix was written, in which `round_float_columns` looks for such a cast before types are coerced. It has not been tested, and so is not in.
