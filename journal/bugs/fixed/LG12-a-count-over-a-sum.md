# LG12: A count divided by a sum of durations loses its digits

- **State:** fixed
- **Test:** `sql::scripts::quotients`

Independent testing found it. One failure among 6,000 jobs of an hour was 0 failures an hour, where PostgreSQL gives 0.000167.

**Cause.** A quotient had 16 places. PostgreSQL chooses the places for each value, so as to keep 16 significant digits, but Arrow's are part of the type.

**Fix.** A quotient whose divisor is a sum of `BIGINT`s has 32 places. The least, 1 over 2⁶³, keeps 14 digits. So that such quotients can still be multiplied and divided, two operands are rounded to 48 places between them.

**Turned down.** A float keeps the digits, but `(1 / sum(x))::int` would then round a half to even.

The test fails against the server of 040acfe7 and passes now, and the script that first showed the bug holds.
