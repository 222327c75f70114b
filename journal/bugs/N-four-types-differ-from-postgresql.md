# N: Integer literals, shifts, powers and lists of lists have other types than in PostgreSQL

- **State:** open
- **Found by:** a tester of the fix of SQ7
- **Test:** `sql::scripts::known_issue_an_integer_literal_is_a_bigint`, `…a_shift_is_as_wide_as_its_wider_operand`, `…a_power_of_a_decimal_loses_digits`, `…a_list_of_lists_is_no_array_of_two_dimensions`

## How it showed
Each is a 200, on c796b1d too. The sweep of functions found them, and exempts them.

| | here | PostgreSQL | instead |
|---|---|---|---|
| `to_hex(-1)`, `1 << 31` | 16 digits, 2147483648 | 8 digits, −2147483648 | Cast each literal to `INT` |
| `1::int << 33`, `1::smallint << 17::smallint` | 8589934592, 2 | 2, 0 | Shift a `BIGINT` |
| `power(3::numeric, 39)` | 4052555153018976256 | 4052555153018976267 | Multiply decimals, if over 15 digits matter |
| `unnest(ARRAY[ARRAY[1, 2], ARRAY[3, 4]])`, `ARRAY[NULL::int[]]` | two lists, a list with a NULL | four numbers, an empty list | Use `flatten` |

## Cause
DataFusion makes every integer literal a `BIGINT`, gives both sides of a shift one type, and works a power out in floats. Arrow nests lists, where PostgreSQL has dimensions.

## Still open
No fix has been tried yet. Narrower literals would change the types of most statements. Powers and shifts need kernels of our own. A refusal would also hit `1 << 20`, `power(price, 2)` and `array_agg` of lists, which are answered rightly.
