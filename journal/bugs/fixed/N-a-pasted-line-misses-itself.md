# N: A pasted line misses itself, and a comparison with spaces finds nothing

- **State:** fixed
- **Test:** `search_corners::a_pasted_line_finds_itself`, `search_corners::a_comparison_may_have_spaces`, `search_corners::what_looks_pasted_still_negates_and_filters`, and `tests::a_typed_search_is_not_taken_for_a_pasted_line` in `stratum-search`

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
A second engineer compared searches on 646a48f and this build, and found three new wrong answers. They are fixed, and `search_corners::what_looks_pasted_still_negates_and_filters` failed before.

| search | what went wrong | now |
|---|---|---|
| `-INFO started`, `-200 GET`, `"user":*` | The text was looked for from its first token to its last, so `INFO started` was found, and any line with `user` | It keeps the punctuation at its ends |
| `-Cart.java:42` | It negated only the field, so a row could match both it and `Cart.java:42` | What is negated is read as it would be alone |
| `tries = 3` | It no longer found the line `tries=3` | It finds what `tries=3` does |

`PID:"5"`, `PID:*` and a column's filter such as `name:db:get` are only fields again, and so can be counted from summaries. The web UI quotes the value of a name in capitals.
Of the 1,499 lines, 11 now miss their row. Each ends in what reads as a filter, `(in:0 out:1)`, and has a hint that finds it.
The tests of pasted lines and of spaces failed on 646a48f.

A third engineer checked those changes with 184 pairs of a search and its negation. All were opposites, but for `----` and two words that read as several terms, such as `-{"user":"bob"}`: the `-` negates the first term alone, as on 646a48f. Put those in brackets.
Of 19 pasted lines, the two that begin with a column's filter, such as `host:db:5432 is down again today`, miss their row, as they did on 646a48f.
Both were fixed later: [the ends of a line](N-a-pasted-lines-ends-are-filters.md), and [negations](N-a-negation-takes-half-a-word.md).
