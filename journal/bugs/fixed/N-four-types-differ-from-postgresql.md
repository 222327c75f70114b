# N: Integer literals, shifts, powers and lists of lists have other types than in PostgreSQL

- **State:** fixed
- **Found by:** a tester of the fix of SQ7
- **Test:** `sql::scripts::widths`, `sql::scripts::decimal_powers`, `sql::scripts::lists_of_lists`. Their statements were seen to give the old answers on the server of 79a50df0.

## How it showed
Each was a 200, on c796b1d too. The sweep of functions found them, and exempted them.

| | was | PostgreSQL | now |
|---|---|---|---|
| `to_hex(-1)`, `1 << 31` | 16 digits, 2147483648 | 8 digits, −2147483648 | 8 digits, a 400 |
| `1::int << 33`, `1::smallint << 17::smallint` | 8589934592, 2 | 2, 0 | 2, 0 |
| `power(3::numeric, 39)` | 4052555153018976256 | 4052555153018976267 | a 400 |
| `unnest(ARRAY[ARRAY[1, 2], ARRAY[3, 4]])`, `ARRAY[NULL::int[]]` | two lists, a list with a NULL | four numbers, an empty list | a 400, an empty list |

Subscripts, `@>` and `<` of lists of lists differed too.

## Cause
DataFusion makes every integer literal a `BIGINT`, gives both sides of a shift one type, and works a power out in floats. Arrow nests lists, where PostgreSQL has dimensions.

## Fix
An integer's width shows only in a shift and in `to_hex`. Their operand is followed to its source, and gets the width that it has in PostgreSQL (`sql::dialect::widths`). Where that is in doubt, a row is refused if the two widths give different results.
A literal that is shifted counts as in doubt: PostgreSQL makes 256 of `1 << 40`, which nobody means.

A power of a decimal is worked out in 256 bits where it fits, and rounded once. It is refused if a float would lose digits before the point, [where those are asked for](N-widths-and-powers-go-too-far.md) (`powers`).

Lists of lists are compared by their innermost items (`dimensions`). `unnest` and a lone subscript of one are refused, since PostgreSQL and DuckDB mean different things by them.

The sweep no longer exempts any of these. The four tests that were expected to fail wanted PostgreSQL's answers, and three of their statements now expect a refusal.

## Cost
Those refusals. A power is still a `DOUBLE`, so it has about 16 significant digits where PostgreSQL has 16 places.

## Review
A second engineer fuzzed shifts and powers against PostgreSQL, and found [a wrong width and needless refusals](N-widths-and-powers-go-too-far.md).
The changed tests are as strict against wrong answers. They no longer ask for PostgreSQL's answer to three statements, but for a refusal in given words.
