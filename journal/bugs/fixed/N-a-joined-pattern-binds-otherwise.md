# N: `x ~ a || b` binds otherwise, and `lag` drops its default's zone

- **State:** fixed
- **Found by:** a tester of 831e09a, and for `lag` a developer; both repeated on c796b1d
- **Test:** `sql::scripts::grammar` and `sql::scripts::time_types`, whose last statements were seen to fail on the server of 08b98cd

## How it showed
`SELECT 'ab' ~ 'a' || 'b'` was true. PostgreSQL gives the text `trueb`. And `lag(wall_clock, 1, instant) … AT TIME ZONE 'Asia/Tokyo'` moved its times the wrong way.

## Cause
In PostgreSQL `~` and `||` bind alike, from the left. Our parser binds `~` as it does `LIKE`. The default of `lag` was cast to the type of the value, which has no zone.

## Fix
As a condition, PostgreSQL has no answer, and `a || b` can only be meant as the pattern. That stays. Anywhere else it is refused by name (`sql::dialect::pattern_operands`), since nobody wants PostgreSQL's answer.
A wall clock whose default is an instant becomes one (`calls`).

## Review
A second engineer found that the refusal also meets `bool_or(x ~ a || b)` and `(x ~ a || b) IS TRUE`, which PostgreSQL refuses too. [A plus sign still bound otherwise](N-a-plus-and-computed-places.md).
