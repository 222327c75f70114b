# N: A quotient by a wide decimal is cut off at four places

- **State:** fixed
- **Found by:** a tester of the fix of [rounded decimals](N-a-rounded-decimal-changes-its-type.md)
- **Test:** `sql::scripts::quotients`. Statements like its own were seen to fail on the server of ed3cd313

## How it showed
`count(*) / avg(CAST(ms AS NUMERIC(30, 2)))` was `0.0000`, and a decimal over `avg(CAST(ms AS NUMERIC) / 1000)` was a 400. 831e09a answered both. An integer over that average had four places there too.

## Cause
Our division took only decimals of up to 38 digits and 16 places. Arrow's took the others, and gives four more places than the dividend has. The fix made more averages wide, and widened a dividend without its divisor.

## Fix
`numbers::divide_decimals` takes every decimal.

A tester of 08b98cd found that `count(*) / avg(duration_ns::numeric(12, 0))` had only ten places, where c796b1d had 15. The places of the divisor were taken from the quotient's, to leave room for a division by the least such decimal.
They no longer are, so an integer over any decimal has 16. The last statement of the test was seen to fail on that server.

## Cost
Where a dividend has up to 16 places, a quotient of 10³⁸ or more is a 400 even if an operand has more digits. So is one of 10²² or more, if its dividend has up to 22 digits before the point.
