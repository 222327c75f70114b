# SE11: Everyday lines get a 400 when they are pasted

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `search_layers::a_line_that_is_no_valid_query_finds_itself`

## How it showed
247 of 2,181 lines of real programs were refused, for an empty value, `init()`, a `|` or an unknown level.

## Cause
The reading as text was added only to terms that had been parsed.

## Fix
A text with a mistake is looked for as if it were in quotes, if its raw words have a mark of a log's line. It may be a query with a slip, so the mistake is reported unless a row has the text.

## Cost
A slip in a query of four words or more costs one scan before its 400.

## Review
A second engineer pasted 10,655 differently shaped lines of real programs. Two were too long, and 16 scraps without a mark, such as `None)`, got a 400. Two bugs came of it: [a slip beside a time of day](N-a-slip-beside-a-time-of-day.md), and [lines that end in flags](N-a-line-that-ends-in-flags.md).
