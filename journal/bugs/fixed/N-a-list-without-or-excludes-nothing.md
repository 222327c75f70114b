# N: `-service:(web, pay)` excludes nothing

- **State:** fixed
- **Found by:** a tester of 08b98cd, as a lead
- **Test:** `tests::a_list_of_values_without_or_is_refused`. Its searches get a 200 from 08b98cd

## How it showed
`-service:(web or pay)` and `-service:(web, pay)` gave every row, and without the `-` none.

## Cause
Terms side by side must all hold, so the service had to be `web`, `or` and `pay` at once.

## Fix
A whole value beside another wanted term in a field's brackets is refused, with the way to write it. So is a lone word there that has a `,` or a `|`.
That leaves out `body`, which has many words, and a list after the `=` of a name that is no column's, which logs have. A pasted line that is refused so is found as one text.

## Review
A second engineer compared 74 searches and pasted lines with 08b98cd. No pasted line was lost, and more are found. Only redundant lists, such as `code:(500 >400)`, were right before and are refused.
`-code=(500, 503)` is taken for a text, as the guide says.

## Later
`(web;pay)`, `(web, OR pay)`, `service:web,pay` and `-code:500,503` are refused too: see [two readings](../../two-readings.md).
