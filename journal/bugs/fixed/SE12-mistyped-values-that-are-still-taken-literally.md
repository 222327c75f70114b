# SE12: Values in another language's notation are taken literally, and other corners of searches

- **State:** fixed, but for the corners at the end
- **Test:** `search_reach::a_negated_value_in_another_notation_is_refused_unless_rows_are_written_so`. Found by [an independent test](../../testing-search.md).

## Negations that excluded nothing

Store logs with `code` = 500 and 503, and `ip` = `10.0.0.1`. Each of these was read as one value, so it kept every row and said nothing. In a `count_if` it counted 0.

| kind | spellings |
|---|---|
| another language's wildcard | `-code:5xx`, `-code:50?`, `-code:50[03]` |
| an open range | `-code:500+`, `-code:500..`, `-code:=>500` |
| another separator | `-code:500/503`, `-code:500，503`, `-code:"500",503` |
| a range of addresses | `-ip:10.0.0.0-10.255.255.255`, `-ip:10/8`, `-ip:10.0.0.x` |

No list of spellings would be complete.

| option | |
|---|---|
| Understand each spelling | Endless, and `class:5xx` is a real value in many access logs |
| Report, beside the answer, each negated value that no row has | Every negation would cost a scan, and every client would have to show it. Most such reports would be of a host that is merely quiet |
| Refuse each negated value that no row has | Breaks a dashboard on the day that the host it leaves out is quiet |
| **Ask the rows whether any value has that *form*** | Chosen, as for [lists](../../two-readings.md) |

Two forms are doubtful (`search/src/compile/notation.rs`). One is digits with any punctuation or `x` that make no number, version, address or subnet. It is refused if no value of the field differs from it only in
its digits, and some value is a number or an address. The other is text with the signs of a glob, a regular expression or `LIKE`. It is refused if no value has those signs, and some value has the text between them.
Any other value costs no look at the rows, and quotes settle it for good. `"500",503` is refused by the parser.

It cannot tell a list of words with a separator that values often have, such as `-region:eu/us`, from a value.

## Corners that remain

None of these gives a wrong figure.

- `types` calls a column of arithmetic `decimal`, or `integer` if all of it is null. Its values are floats.
- The SQL that is shown differs for `| stats 1`, where it has a row for each match, and where a part of a formula overflows, as in `1/(1e308*10*count())`: 0 and not null.
- `params={q=*:*&rows=0} hits=3` and `INFO {host:a, service:b}` do not find themselves, as in release 0.1. In quotes they do.
