# N: A float in a `FILTER` changes how a half is rounded

- **State:** fixed
- **Found by:** a tester of 08b98cd. The `FILTER` repeated on c796b1d, and the window did not
- **Test:** `sql::scripts::case_types`, whose last three statements were seen to fail on the server of 08b98cd

## How it showed
`(avg(n) FILTER (WHERE f::float8 > 1))::int` of 2 and 3 was 2, where PostgreSQL gives 3. So was a window that is ordered by a float.

## Cause
A half is rounded to even only if it is a float in PostgreSQL too. We judged that by any cast to a float within the value, but for the conditions of a `CASE`.

## Fix
Only the parts that give the value its type count: the arguments of an aggregate or a window function, and nothing within a value that is no float (`sql::dialect::casts`).

A fuzzer then showed the opposite mistake: `(5 / 2::float8)::int` was 3, since a cast of an integer was taken for a coercion. It is now looked for before types are coerced.

## Review
A second engineer put 16,000 random statements with decimals, floats and literals to PostgreSQL. [A decimal's coercion was taken for a written cast](N-a-coerced-decimal-rounds-to-even.md).
