# N: A decimal is slow to become a float

- **State:** fixed
- **Found by:** a tester of the fix of [a decimal that misses its float](N-a-decimal-misses-its-float.md)
- **Test:** none for the time, which was measured by hand. `dialect::decimals::tests::a_decimal_becomes_the_float_that_its_digits_are_read_as` shows that the floats are the same

## How it showed
Over two million rows on a busy machine, `sum(d / 1000.0)` took 2.2 s and `sum(d::float8)` 1.1 s. On 08b98cd each took 0.06 s.

## Cause
Each decimal was written as text, and read again as a float.

## Fix
Its units are divided by a power of five as integers, to 62 bits, and rounded once (`sql::dialect::decimals`).

## Cost
`sum(d::float8)` now takes 0.24 s where 08b98cd takes 0.09 s. Arithmetic with a literal is still done in 256 bits: `sum(d * 0.001)` takes 0.65 s and `sum(d / 1000.0)` 1.2 s, where that takes 0.1 s. Write `d::float8 / 1000.0` if the last digit does not matter.
