# KN44: A word search misses a dotted capital I

- **State:** partly fixed
- **Test:** `search_fields::jaeger_finds_an_events_list_by_the_text_that_it_shows`, `search_corners::known_issue_a_word_misses_a_dotted_capital_i`

An independent reading of the journal and the manual listed it. `izmir` finds neither `İZMİR` nor `İzmir`. And Jaeger's API did not find a list in an event by the text that it showed.

**Fix.** Jaeger's API now also looks for a list as the JSON that the column has. That test fails against the server of 040acfe7 and passes now.

**Left.** The word, and that `ILIKE` equates `ς` and `σ`. The folding of tokens is in the keys of every index, and in templates and masked patterns. Changing it alone would make stored indexes skip rows that match, even for `İZMİR` itself.
It needs a feature level, and old indexes that are blind for words with an `i` until they are rebuilt, as `has_current_tokens` does for ids. Searching for each spelling instead takes 2ⁿ look-ups for a word with n of that letter. Neither was built.
