# N: Under a pasted line, a pattern's query can find more than was counted

- **State:** fixed
- **Found by:** reading the code
- **Test:** `whole_line::tests::a_narrowed_line_keeps_the_punctuation_at_its_ends`

## How it showed
The `query` of a pattern had the pasted line in quotes, and so another filter than the search that was counted. It was not seen on a node.

## Cause
A line that is no valid query is looked for with the punctuation at its ends. A text in quotes is not.

## Fix
The query is the line as it was typed, and then `| where` with the pattern. That text is read again, and is used only if the same line comes of it.

## Review
A second engineer tried 12,000 queries of patterns under real lines and pieces of them. Two found more than was counted: the term's quotes closed one that the line left open, so the line went back into quotes. The term is then written as regular expressions (`evidence::a_patterns_query_keeps_the_ends_of_a_line_that_leaves_a_quote_open`, which fails on the server from before).

A tester of 08b98cd found the same for a line that leaves a `'` open too. Those regular expressions now have no closing quote of any kind (`evidence::a_patterns_query_keeps_the_ends_of_a_line_that_leaves_two_quotes_open`; the tester's script fails on 08b98cd).
