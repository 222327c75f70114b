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

## Review
A second engineer gave e3ae1b8 and the fix about 120 searches, and 1,489 that were cut from real log lines. The fix had broken two kinds, which are mended:

- A regular expression with a pair or a keyword, such as `message:/failed for user_id=\d+/` or `/a=1 AND b=2/`, was read as several terms and found nothing, or was refused. Now only what could end in a path may be terms
  (`tests::a_regular_expression_that_has_pairs_or_keywords_stays_one`). Where both readings remain likely, it is refused.
- A pasted pair was missed if a colour code lay elsewhere than at its `=`, or if JSON had escaped a tab, a colour code or the `=` (`pasted::tests::a_pair_is_found_however_it_is_coloured_or_escaped`).
  Beyond 100 characters, the punctuation is now checked in the first and the last 100.

A histogram without a `to` gets longer bars if a match is stamped hours ahead. The web UI's live chart moves both ends on at the same pace, so it loses no rows by that.
The tests that the fix changed only have the new SQL in their expectations.

Later, fields whose names end in `message`, `msg`, `body`, `error`, `err` or `reason` were given the body's reading: `message:/request error:/` is a regular expression. Another engineer tried seven such searches.
With `OR` or a negation they are still two terms. But `attributes.message=/api host=/` is one regular expression too, as the SQL in its answer shows; a path in such a field needs quotes.
