# SQ3: A text that is cast to a list becomes one item, and lists get Arrow's casts

- **State:** fixed
- **Found by:** an outside tester, finding 2; it repeated on c796b1d
- **Test:** `sql::scripts::lists`. The tests fail on the server of c796b1d.

## How it showed
`host = ANY('{web-1,web-2}'::text[])` counted no rows. `CAST(array_agg(ms) AS INT[])` cut fractions off, and a list as text was `[a, b, ]`.

## Cause
Our casts listed the pairs of types that were known to be wrong, and left all others to Arrow.

## Fix
Casts are a closed list (`sql::dialect::cast_list`), which `docs/interface.md` shows. A list's text is read and written as in PostgreSQL, and its items get the casts of single values (`lists`).

## Cost
Now refused: a cast of a single value to a list, of an integer to bytes or a time of day, and of a text that is not `{…}` to a list.

## Review
A second engineer put some 35 quoted lists and casts of lists to PostgreSQL. Only [lists of lists](N-four-types-differ-from-postgresql.md) and the `2.0` of a float differed. `coalesce(list, '{}')` is refused, as on c796b1d.
