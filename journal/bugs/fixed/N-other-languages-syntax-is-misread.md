# N: Syntax from other search languages gets a plausible, wrong answer

- **State:** fixed
- **Test:** `search_corners::a_value_may_be_in_single_quotes` and `search_corners::a_fields_brackets_may_hold_comparisons`, which failed on 3207f60. In `stratum-search`, `tests::what_would_be_misread_from_other_languages_is_refused`, whose kinds of case were each a 200 from a node of 3207f60

## How it showed
On 3207f60 each of these was a 200, and none that found nothing had a hint that said why.

| search | gave | now |
|---|---|---|
| `host='web-1'`, `host:'web 1'`, `host:“web-1”` | nothing | the value, with those quotes or without |
| `code:(>=400 AND <500)` | nothing | the range |
| `code:[500 TO 599]` | nothing | a 400 that says `code>=500 code<=599` |
| `!timeout` | the timeouts | a 400 that says `-timeout`, unless it is in a pasted line or in brackets |
| `a \|\| b` | nothing | the same, with the hint `a OR b` |
| `stats count(code>400)`, `stats sum(code*2)` | 0, and NULL | a 400 |

## Cause
Nearly any text is a valid word, value or name of a field, so that lines can be pasted.

## Fix
`parser/foreign.rs` reads or refuses those forms. A step refuses a name that has an operator in it, unless it is quoted.
A value that could well be stored as it is typed, such as `5xx`, `200,404` or `500..599`, is still exactly that value.

## Cost
`'a b'` is a phrase, and no longer two words. In a step, a key with one of `< > = * +` needs quotes, and so does one with a colon inside `count`, `sum` or `avg`.

## Review
A second engineer compared 256 searches on nodes of 3207f60 and of this fix, over one store. Two that had been right were refused without need, and are mended: `distinct(aws:region)`, and `max(load/5)` as the UI wrote it for a key of that name, which it now quotes. The first was seen refused on a node, and the UI's test was seen to fail.
These were right too, and stay refused, since they cannot be told from the mistakes: Go's `!BADKEY` alone, a pasted line that has `price:[1 TO 5]`, and `as n+1`. Each message says to use quotes, which that of the range did not.

A third engineer tried seven measures on a node. Keys with colons are taken by `max` and `distinct`, and `count(level:error)` is refused in either case. But with a space after the bracket it was answered, with 0. `is_expression` now ignores spaces, and the test has that case.
