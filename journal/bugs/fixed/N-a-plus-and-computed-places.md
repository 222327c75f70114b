# N: `2 ^ +3 ^ 2` binds otherwise, and `round(d, 1 + 1)` shows ten places

- **State:** fixed
- **Found by:** a tester of 08b98cd. The first repeated on c796b1d, and the second did not
- **Test:** `sql::scripts::grammar` and `sql::scripts::rounded_decimals`, whose last statements were seen to fail on the server of 08b98cd

## How it showed
`2 ^ +3 ^ 2` was 512, where PostgreSQL gives 64. The text of `round(d, 1 + 1)` was `0.5000000000`, and not `0.50`.

## Cause
Only a minus sign bound tighter than a power. The text of a rounded decimal was cut only to places that were a literal.

## Fix
Both signs bind alike (`sql::dialect::grammar`), and constant places are worked out first (`numbers::with_asked_places`). With places from a column, the decimal keeps those of its type.
