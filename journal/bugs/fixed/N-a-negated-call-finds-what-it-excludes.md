# N: `-heartbeat()` finds the rows that it excludes

- **State:** fixed
- **Found by:** a tester of 79a50df0, on real processes
- **Test:** `search_readings::a_negation_never_finds_what_it_excludes`. The tester's script fails on 79a50df0.

## How it showed
`-heartbeat()` and `-WARNING:` got a 200 with just the rows that have the word.

## Cause
Neither was a valid query, so [SE11](SE11-lines-that-cannot-be-pasted.md)'s fix searched for it in quotes. That drops the punctuation at a text's ends, and the `-` with it.

## Fix
Such a line keeps its ends, both to show that it is a line and to find its rows. `-word()` is the negation of `word()`.

The query that `/patterns` offers under such a line has the line in quotes. It can find more rows than were counted, if a pattern masks the line's first or last mark.

## Review
A second engineer tried about 45 forms. None found what it excludes.
