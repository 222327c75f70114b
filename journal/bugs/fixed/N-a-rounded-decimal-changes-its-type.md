# N: `round(x::numeric, n)` matches nothing in a join or an `IN`

- **State:** fixed
- **Found by:** a tester of 831e09a; it repeated on c796b1d
- **Test:** `sql::scripts::rounded_decimals`, which was seen to fail on the server of 831e09a

## How it showed
A join, `IN`, `EXCEPT` or `INTERSECT` on `round(x::numeric, 0)` found no partner. As one result of a `CASE` it rounded the others. `HAVING round(avg(x)::numeric, 2) > 5` was a 400, and in `ARRAY[...]` it was a 500.
Beside that, an average of a `DECIMAL(38)` or of a rounded `NUMERIC` was cut off at four places, and a recursion that started with a rounded decimal rounded every later value.

## Cause
A rounded decimal has `n` places only while `n` is a literal. Coercion put a cast around `n`, so the operators above were coerced for ten places. Folding then took the cast off, and the type changed beneath them.

## Fix
The places are no longer coerced (`sql::dialect::adapted`). Where they are no literal, a cast holds the result to its type (`numbers::keep_rounded_type`).
The other functions whose types go by a literal (`date_part`, `from_unixtime`, `arrow_cast`, `named_struct` and `get_field`) demand one as they are planned.

A wide decimal is averaged in 256 bits. A recursion whose later values have more places than its first is refused, unless the first has the ten of `NUMERIC`.

## Review
A second engineer divided by, rounded and cast averages of many widths. [A quotient by a wide one had lost its places](N-a-quotient-has-four-places.md), and [a cast of the places changed a text](N-a-case-narrows-its-results.md).
