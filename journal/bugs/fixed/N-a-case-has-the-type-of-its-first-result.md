# N: A `CASE` is taken to have the type of its first result

- **State:** fixed
- **Found by:** a tester of [the widths](N-widths-and-powers-go-too-far.md); the other forms by a developer, who put statements to 831e09a and to PostgreSQL
- **Test:** `sql::scripts::case_types`, which was seen to fail on the server of 831e09a

## How it showed
With `c` for `CASE WHEN … THEN 0 ELSE x / 4.0 END`, `lag(c, 1, 0::numeric(3))` dropped its fractions. An average of such a `CASE` of decimals had five places, and a cast of one of floats rounded halves the wrong way.
`to_hex` and shifts went by the wrong width. `CASE WHEN … THEN '2026-08-01' ELSE time END + INTERVAL '1 hour'` was a 400.
Likewise an average of decimals got its 16 places late, so a quotient of one from a subquery was right to only six digits.

## Cause
DataFusion gives a `CASE` the type of its first result until the whole plan is coerced. Many of our corrections must run before that, and believed it.

## Fix
The first result is cast to the common type as the `CASE` is planned (`sql::dialect::planned_types`), and so is the argument of an average. No correction needs to know, and the special cases for `REAL` operands and for products of averages are gone.

Two more values were cut down to a narrower type: a timestamp as the default of a date's `lag`, and the offset of a `RANGE` frame over a `SMALLINT` or an `INT`. The other operand is now widened.
And `generate_series` had the type of its start, so one from `current_date - INTERVAL '1 day'` to `now()` moved the wrong way in a zone. It has the common type of its bounds (`series`).
Its arguments were also folded before any correction, so `'30'::interval` counted months there and `2.7::bigint` was 2. They are now corrected as they are planned.

## Review
A second engineer put some 15,000 random numeric statements and 250 written ones to PostgreSQL, a part of them also over Flight and shuffled. [Three rare `CASE`s had become wrong](N-a-case-narrows-its-results.md).
