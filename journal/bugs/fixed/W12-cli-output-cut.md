# W12: The command line cuts or misorders its output in a pipe

- **State:** fixed
- **Test:** `cli::answers::patterns_say_that_they_are_cut`, `steps_mean_what_the_node_takes_them_to`

## How it showed
`patterns` printed 40 of 60, or those of a sample, with nothing on stderr. A quote in a regular expression made `| limit 3` print the oldest three. `| parse … as status` failed, `fields` that found nothing exited with 0, and long lines could be neither printed nor followed.

## Cause
Cuts were told in a footnote that only a terminal gets. The command guessed at a query's steps with a parser of its own. One struct served logs and spans through aliases. Pages had a fixed number of rows.

## Fix
Cuts and samples are warnings, on stderr. The node says what a query's steps do (`/api/v1/search/steps`). A row is read by its signal, and a table without rows exits with 1. Pages end by bytes (M08).

## Cost
A search with a `|` takes one more request, which reads nothing, and needs a node that has that route.

## Review
A second engineer piped 12,000 lines with `limit`, `sort` and `fields`, 1,500 lines of 250 KB with and without `-n` and `--json`, and 2,000,000 rows of SQL. Each was whole, or warned on stderr.
