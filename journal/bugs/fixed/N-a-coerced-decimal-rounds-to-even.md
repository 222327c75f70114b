# N: A decimal beside an average or a quotient rounds a half to even

- **State:** fixed
- **Found by:** a tester of the fix of [floats beside decimals](N-a-case-narrows-its-results.md)
- **Test:** `sql::scripts::case_types`, whose last statement was seen to fail on the server of 08b98cd

## How it showed
`(100.0 * count(*) / sum(d))::int` of 2.5 was 2, where PostgreSQL gives 3. So it was on c796b1d. After that fix so was `least(n / 1.0 * d, 2.5::numeric)::int`, which had been right.

## Cause
Coercion casts the decimal to a float, and that cast was taken for one that the statement has.

## Fix
A cast that is written has a name, unless it is of a constant, and those are looked for before types are coerced. So any other cast of a decimal is a coercion, as that of an integer is (`sql::dialect::casts`).
