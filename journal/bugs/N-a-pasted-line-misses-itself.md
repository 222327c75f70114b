# N: A pasted line misses itself, and a comparison with spaces finds nothing

- **State:** fixed
- **Test:** `search_corners::a_pasted_line_finds_itself`, `search_corners::a_comparison_may_have_spaces`, and `tests::a_typed_search_is_not_taken_for_a_pasted_line` in `stratum-search`

## How it showed
The documents say that a line can be pasted as it is. Of 1,499 real lines of many formats, 177 got a 200 without their own row, and 59 a 400.
`pam_unix(sudo:session)`, `Cart.java:42` and `{"user":"bob"}` were read as fields, `host=db-1` as the column, and `code -1` and `404 NOT FOUND` as negations.

`code >= 500`, `| where took > 500` and `code != 200` were three words each, and `code==500` looked for the value `=500`. All found nothing, and had no hint.

## Cause
Only a single `key=value` or `host:port` was looked for as text too. An operator had to touch its name.

## Fix
A run of terms that has a mark of a log's line also matches the rows that have the whole run as text (`parser/lines.rs`). That only adds rows which hold the very words that were typed, so a wrong guess costs only time.
A comparison with a space before its operator matches the field, or that text (`parser/spaced.rs`). After `stats` it is only a comparison.

Of the same 1,499 lines, 13 then missed their row, and each had a hint that finds it.

A few words without any mark, such as `ls -la` or `user:bob left`, are also what someone would type who means a negation or a field. They stay a query, as the language defines it, and `/hints` offers them in quotes.
It also offers `code:500` for `code: 500`. A line with an unpaired bracket or quote is still a 400 that shows the place.

## Cost
Such searches read the text, where some were counted from summaries or rollups. `a = b` no longer finds a line that has `a`, `=` and `b` apart from each other.

## Review
None yet.
