# N: `stats by time` ignores a parsed `time`, and integers above 2⁶³ are sorted wrongly

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `search_layers::a_parsed_time_is_grouped_by_and_unsigned_integers_are_sorted`

## How it showed
After `parse … as time`, `stats by time` grouped by the row's time. `sort -hash` put 2⁶³−2 above 2⁶³+1, and 10¹⁹−1 above 10¹⁹.

## Cause
A bare `time` was always `time()`. Where floats tied, a signed integer and then the text decided.

## Fix
A parsed field of that name comes first. Between the float and the text, unsigned 64-bit integers are ordered by their range and their length.

## Cost
Sorting by an attribute matches two more short patterns.

## Review
A second engineer sorted rows and groups around 2⁵³, 2⁶³, 10¹⁹ and 2⁶⁴, rightly. [Comparisons there were wrong](N-integers-at-the-end-of-64-bits.md). After `parse json`, `stats by time` is still by the row's time.
