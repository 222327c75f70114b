# N: A cast to `CHAR(n)` cuts a text, but does not pad it

- **State:** partly fixed; the rest is [refused by name](../../docs/sql.md#what-is-refused)
- **Test:** `sql::scripts::padding`, which was seen to fail with 3207f60; open: `sql::scripts::known_issue_a_short_char_that_is_mixed_with_other_texts_is_refused`

## How it showed
`CAST('a' AS CHAR(3))` gave `a`. PostgreSQL 15 gives `a` and two spaces, and ignores a `CHAR`'s trailing spaces in `=`, `length` and `||`.

## Cause
DataFusion has no padded type, so `CHAR(n)` was read as `VARCHAR(n)`.

## Fix
PostgreSQL shows the spaces only in the answer, to `LIKE` and `~`, and to `concat`, `concat_ws`, `octet_length` and `array_to_string`. Everywhere else it ignores or drops them.
So the cast now gives the value without trailing spaces, and `sql::dialect::padding` pads it in those places. It finds them by following each `CHAR` through the first plan: subqueries, joins, groups, windows, lists and recursions.
A quoted literal that is compared with a `CHAR` is trimmed. `CHARACTER(n)` and `CHAR(n) '...'` are the same type, and `CHARACTER VARYING(n)` is `VARCHAR(n)`.

Two simpler cures were turned down. A refusal of the type would also refuse `CAST(trace_id AS CHAR(8))`, which was right. Padding alone would make `CAST(level AS CHAR(8)) = 'INFO'` false.

## Still open
No answer is known to be wrong. But these are refused by name, with the advice to cast to `TEXT`. The first two fail only when such a row is met.

- Any other text that ends in a space and meets a `CHAR`. PostgreSQL counts that space in a `TEXT` and not in a `VARCHAR`, which the plan does not tell apart.
- A `CHAR` that needs padding, if `CASE`, `coalesce`, `UNION` or the like mixes it with other texts and the statement shows such a mixture. Each row would need its own width.
  Quoted literals are told from the `CHAR` by their values, so `coalesce(CAST(level AS CHAR(10)), 'none')` is answered unless a level is `none`.
- A `CHAR` in a struct or a map, and a cast to a list of `CHAR`.
- A recursion that starts a column with a `CHAR` and goes on with another type, which PostgreSQL refuses too.

A statement without `CHAR` is searched for one once while it is planned.

## Review
The author put 4,000 random statements to PostgreSQL 15, which nest `CHAR`, `VARCHAR` and `TEXT` in the constructs above. None was answered wrongly, and 2,827 agreed.
The generator seeks out mixtures and trailing spaces, so 1,171 were refused by name. Two were [a syntax error](N-rare-statements-fail-unnamed.md).

A second engineer put some 45 statements, written by hand, to PostgreSQL and to 3207f60. These faults were fixed, each with a case in `padding.slt` that was seen to fail before:

- `SELECT NULL UNION ALL SELECT CAST('a' AS CHAR(3))` was not padded, since the cast that gives a union its types hid the `CHAR`.
- A list of `CHAR` kept its padding when it was cast to `TEXT[]`.
- A cast to `VARCHAR(n)[]` was refused, though 3207f60 answered it rightly where no item was too long. Each item is now cut.
- `CHAR '...'` was refused. It is now as long as the literal.

Of the refusals that are left, 3207f60 answered some rightly, such as `CASE WHEN ... THEN CAST(level AS CHAR) ELSE ' ' END` and a `CHAR(1)` in a struct.
`SELECT NULL EXCEPT SELECT CAST(...)` counts as a mixture, and so does a union with `ARRAY[NULL]`.
