# W05: Searches give the wrong rows

- **State:** fixed
- **Test:** `search_corners::what_is_pasted_keeps_its_punctuation`, `search_corners::numbers_have_units_and_stay_exact`, `search_corners::counts_without_an_end_have_the_rows_of_a_fast_clock`, and `tests::what_has_two_readings_is_told_by_its_surroundings` in `stratum-search`

## How it showed
`stats p99(duration_ms) | where p99>1s` found nothing among five-second calls, and `-error=""` hid real errors. There were 18 such cases, each with a 200.

## Cause
Columns after `stats` had no unit. A pasted pair was looked for by its tokens alone. The parser took any two slashes for a regular expression, and any `-` for a negation.
Numbers were floats, and `inf` was one. `parse json` tried only the first `{`. A histogram without a `to` ended now, where the rows did not.

## Fix
- Each column of `stats` has the unit of its field's name. A duration is refused against a column without one.
- A text with an `=` is found by its tokens, and then checked with the punctuation at its ends, also when coloured or escaped in JSON.
- The parser tells two paths from a regular expression, and a negative number from a negation, by what surrounds them. It refuses `code:(-1)` and `a:/x b:/`, and says what to write.
- `host.name` and `service.name` are names like any other.
- Large integers are compared and sorted as integers. Where a `sum`, `min` or `max` reaches 2^53 and all its values are integers of 64 bits, it is worked out again in those.
- `as_number` is the one definition of a number, for scans, steps and the SQL that is shown.
- `parse json` and `json_field` take a key from the first object of the line that has it.
- Without a `to`, a histogram and patterns end after the newest match, if that is later than now.

## Cost
A pair with punctuation at an end, such as `user="bob"`, reads bodies where summaries used to count it, and `service.name:x` is no longer answered from rollups as `service:x` is.
A count without a `to` makes one more scan, of the files that reach beyond now. SQL gains `as_number`, and `nanvl` is no longer worked out in scans.
Groups that tie are in the order of their keys' bytes, as they already were under a `limit`. `Scalar::Number` has a new number on the wire.
