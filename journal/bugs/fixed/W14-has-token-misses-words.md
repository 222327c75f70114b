# W14: `has_token` misses words

- **State:** fixed
- **Test:** `operation::older_tokens::what_older_tokens_missed_is_found_at_once_and_then_derived_again`, and `keys::tests::a_template_has_the_words_of_its_body` in `stratum-format`

## How it showed
A word after `\n` in a JSON line was not found if a line break followed the line, or one of its strings had half a surrogate pair. Nor was a word after a colour code with colons,
or an id in an attribute that holds JSON. A word after a cut colour code was found until its file was merged.

## Cause
The first four were gaps in the normal form of tokens, and in `values_text`. For the last, the filter of words normalized templates a second time, and the rest of the cut code then took the word's first letter.

## Fix
JSON may have white space around it, and its escapes are decoded leniently. Colour codes may have colons. A stray escape character is spelt as any other separator is, so
normalizing twice loses nothing. `values_text` gives a JSON value decoded too.

Tokens now have a version, in data files' footers and in the entries of indexes and summaries. Searches for words, ids and patterns pass over what is of another version, and
scan. They also ask for such an index or summary to be derived again, as for a damaged one. Merges make older templates and filters anew. The test's store was written by e3ae1b8.

## Cost
Footers and entries have a new field. After the upgrade, searches for words and ids scan the older data until compactors have derived its indexes and summaries again, which reads each data file once for each kind.
An older file that is never merged again goes without its filters of words and its templates until it expires. Look-ups by trace, and counts that read no body, are as fast as before.

## Review
A second engineer had e3ae1b8 write, index and summarize two stores, and then had this release serve them, merge them and add late rows. About 3,700 answers all agreed with DuckDB's, before and while older objects were derived again.
