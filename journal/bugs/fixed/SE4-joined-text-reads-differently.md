# SE4: A path and a quoted slash make a regular expression, and `address:::1` is a word

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `search_layers::a_patterns_query_finds_its_rows_whatever_was_typed`, `narrowing_gives_the_rows_of_both`

## How it showed
Under `http.route:/`, the `query` that `/patterns` gave for an access log's line found none of its rows. `client.address:::1` found nothing.

## Cause
A term was appended to the typed text, whose last slash or operator could reach into it. The parser looked for a second slash without regard to quotes, and took any `::` for a part of a word.

## Fix
The added term comes first and the typed filter follows as a `where`, unless the filter has only characters that cannot reach ahead. A property test compares the predicates. The typed filter is not printed from its parsed form, since a pasted line's two readings have no other spelling. A slash within a quoted term closes no regular expression. A third colon is a field's.

## Cost
None.

## Review
A second engineer ran the patterns' queries under 2,500 searches made of real lines and their pieces, and each found exactly its rows. The changed unit test is as strict as before.
