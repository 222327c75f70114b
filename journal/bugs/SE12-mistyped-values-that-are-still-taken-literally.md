# SE12: Some mistyped values are still taken literally, and other corners of searches

- **State:** open
- **Test:** none yet. Found by [an independent test](../testing-search.md).

## Negations that exclude nothing

Store logs with `code` = 500 and 503, and `ip` = `10.0.0.1`. Each of these is read as one value, so it keeps every row and says nothing. In a `count_if` it counts 0.

| kind | spellings |
|---|---|
| another language's wildcard | `-code:5xx`, `-code:50?`, `-code:50[03]` |
| an open range | `-code:500+`, `-code:500..`, `-code:=>500` |
| another separator | `-code:500/503`, `-code:500，503`, `-code:"500",503` |
| a range of addresses | `-ip:10.0.0.0-10.255.255.255`, `-ip:10/8`, `-ip:10.0.0.x` |

No list of spellings will be complete. What would end the kind is to report, beside the answer, each negated value that no row in the range has.

## Measures

- `types` calls a column of arithmetic `decimal`, or `integer` if all of it is null. Its values are floats.
- The SQL that is shown differs for `| stats 1`, where it has a row for each match, and where a part of a formula overflows, as in `1/(1e308*10*count())`: 0 and not null.

## Short pasted lines

`params={q=*:*&rows=0} hits=3` and `INFO {host:a, service:b}` do not find themselves, as in release 0.1. In quotes they do.
