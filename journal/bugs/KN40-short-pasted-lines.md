# KN40: Some short pasted lines do not find themselves

- **State:** undecidable
- **Test:** `search_corners::a_pasted_line_finds_itself`, `search_corners::a_short_line_is_read_as_a_search_unless_it_is_quoted`

An independent reading of the journal and the manual listed it. `INFO {host:a, service:b}` found nothing, since `service:b}` at its end was taken for a filter.

**Fix.** A value that ends in a bracket which it did not open marks a pasted line, as one that ends in a comma does.

**Left.** A line of under four words with no mark at all is still read as a search. Take a store with the lines `timeout` and `timeout -retry`, and the request `timeout -retry`. Whoever typed it is promised the first line and not the second, and whoever pasted it wants the second. Both send the same bytes, so no answer serves both. Quotes say which is meant.
The 1,375 random lines that showed this were not run again.

The test fails against the server of 040acfe7 and passes now.

## Outcome
`timeout -retry` may be typed or pasted. It is a search, as the manual says, and the test now asserts that.
