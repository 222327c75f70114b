# N: `max` and comparisons go wrong around 2⁶³ and 10¹⁹

- **State:** fixed
- **Found by:** a tester of the fix of SE8
- **Test:** `search_layers::integers_are_compared_exactly_across_2_63_and_10_19`

## How it showed
`max` of 2⁶³−1 and 2⁶³ was the integer 2⁶³−1, since the fix of [SE8](SE8-sums-are-not-exact.md). On c796b1d too, `n>9223372036854775807` missed 2⁶³, and `n>=10000000000000000000` found 10¹⁹−1.

## Cause
The greatest 64-bit integer was taken if it rounded to the greatest float, as a number beyond 64 bits does too. A value of another range or length than a bound was compared with it as a float.

## Fix
At the ends of the range an extreme stays a float (`an_extreme_beyond_64_bits_is_not_given_as_the_last_integer_within_them`). From around 2⁶³ on, integers are compared by their lengths and then as texts. Numbers below −2⁶³ are still compared as floats.

## Cost
None.
