# KN44: A word search misses a dotted capital I

- **State:** no bug
- **Test:** `search_fields::jaeger_finds_an_events_list_by_the_text_that_it_shows`, `search_corners::a_dotted_capital_i_is_a_letter_of_its_own`

An independent reading of the journal and the manual listed it. `izmir` finds neither `İZMİR` nor `İzmir`. And Jaeger's API did not find a list in an event by the text that it showed.

**Fix.** Jaeger's API now also looks for a list as the JSON that the column has. That test fails against the server of 040acfe7 and passes now.

**Left.** The word, and that `ILIKE` equates `ς` and `σ`. The folding of tokens is in the keys of every index, and in templates and masked patterns. Changing it alone would make stored indexes skip rows that match, even for `İZMİR` itself.

**Tried and failed.** `İ` was folded to `i`, and `token::VERSION` raised, so that nothing trusts what was built with the old tokens. On ten days that release 0.2 had stored, `izmir` then found its row. But every search for an id or a word lost its shortcuts, whatever its letters:

| search of 300,000 logs, on a cold node | before | with the change |
|---|---|---|
| an id | 1 file, 0.5 MB | all 11 files, 4.2 MB |
| the histogram of a word | 1.4 MB | 4.2 MB |

Indexes are derived again, which can take days on a large store, and until then a search for an id reads the whole range and would time out. The filters and templates of old data files stay unusable. That is worse than the bug, so it was not kept.
Searching for each spelling instead takes 2ⁿ look-ups for a word with n of that letter, and two terms cannot be counted from a summary's words, so `timeout` would pay for it too. That was not built.

`*izmir*` and `ILIKE` find both. The outside script is right, and still fails.

## Outcome
It is Unicode's simple case folding, as the manual says, and the test now asserts that.
