# WH11: Two requests for hints stop every query

- **State:** fixed
- **Test:** `long_names_are_compared_in_linear_time`, `slips_are_the_edit_distance_of_all_short_words`

## How it showed
Independent testing of commit 2d182926. A tenant had 500 attributes with names of 7,000 letters. Two requests for hints about another such name kept both cores for minutes, past their deadline.

## Cause
`nearest` worked out a whole edit distance to each known name, for each of up to 200 terms, on a thread of the queries' runtime.

## Fix
The comparison stops at two slips, which takes linear time. A request looks up at most 16 names, since it tries no more guesses than that. So its work is a fixed multiple of the names that it has already read, and it was given no check for an interrupt.

## Cost
The 17th unknown name of a search gets no guess at its spelling.

## Checks
The test was written with the fix, and has not been run without it.
