# A step changes how a line that ends in a colon is read

- **State:** fixed
- **Found by:** a developer, by giving 4,331 real lines to the controls of the Chart tab
- **Test:** `tests::a_step_does_not_change_how_the_text_before_it_reads` in `stratum-search`, seen to fail without the fix

## How it showed
`meet the following conditions:` was found as a phrase. With `| stats count()` after it, it was four words in any order, so a chart could count more than the histogram above it.

## Cause
A name and a colon are a mistake at the end of a text, which is then tried as a whole line. Before a space they are a word, and the space before a step passed for one.

## Fix
The end of the filter counts as the end of the text.

## Review
A second engineer compared 608 made-up lines with and without `stats`. One that ended in a colon and a space was still read as words, which the test had missed by trimming its text. Spaces at the end now change nothing, and the test tries them.
