# A pasted line that is no valid query stops its tail, and has no chart beside last week

- **State:** fixed
- **Found by:** a tester of the fixes of UI1 to UI7
- **Test:** `search_layers::a_tail_waits_for_a_line_that_is_no_valid_query_however_long_ago_it_was_seen`; `web/e2e/figures.test.ts`. Both cases were seen to fail on a node without the fix

## How it showed
`init() took too long today` was found, but Live stopped with "something to search for is missing here" if its last match was an hour old. If the line was new this week, "Beside last week" put the same message in place of the chart.

## Cause
Such a text is a mistake unless a row in the request's range has it. A tail's range was the default, the last hour, and last week's was last week.

## Fix
The web UI and `--follow` give the tail their search's `from`, and a tail with a `cursor` is not asked for a row again. `after` proves nothing, since a node adds it to a tail that has none. The web UI takes that mistake, of last week's request alone, to say that nothing matched.
