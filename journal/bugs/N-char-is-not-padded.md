# N: A cast to `CHAR(n)` cuts a text, but does not pad it

- **State:** open
- **Test:** `sql::scripts::known_issue_the_type_char_is_not_padded`

## How it showed
`CAST('a' AS CHAR(3))` gives `a`. PostgreSQL 15 gives `a` and two spaces, and ignores a `CHAR`'s trailing spaces in `=`, `length` and `||`.

## Cause
DataFusion has no padded type, so `CHAR(n)` is read as `VARCHAR(n)`.

## Fix
A refusal of the type was tried and undone: `CAST(trace_id AS CHAR(8))` and `CAST(level AS CHAR)` are answered rightly, and only the rows show whether a text is too short.
Padding alone was not built, since it would make `CAST(level AS CHAR(8)) = 'INFO'` false, which is now rightly true. A cure needs a type of its own, carried through subqueries and grouping.

## Cost
None.

## Still open
`CAST(x AS CHAR(n))` acts as `VARCHAR(n)`: a shorter text is not padded with spaces, and trailing spaces count in comparisons and `length`. Use `rpad` to pad, and `rtrim` to compare.

## Review
A second engineer read the cast, which cuts `CHAR(n)` as it does `VARCHAR(n)`. The spelling `CHARACTER(n)` gets DataFusion's 400, "Unsupported SQL type".
