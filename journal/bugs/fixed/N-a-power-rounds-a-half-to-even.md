# N: A power of a decimal rounds a half to even

- **State:** fixed
- **Found by:** a review of the fix of [a float in a `FILTER`](N-a-float-in-a-filter-rounds-a-half.md), which caused it
- **Test:** `sql::scripts::case_types`, whose two statements with `^` were seen to fail on the server before this fix

## How it showed
`((n / 2.0) ^ 1)::int` of 5 was 2, where PostgreSQL gives 3. A decimal in a `UNION` with such a power was rounded to even too.

## Cause
We cast both operands of `^` to floats, and those casts were taken for ones that the statement has.

## Fix
A `DOUBLE` operand gets no cast, and the cast of a number beside it is marked as a coercion (`sql::dialect::numbers`). So the operands decide how a half is rounded, as they do for `*`.
