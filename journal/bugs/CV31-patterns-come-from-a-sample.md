# CV31: Beyond a million logs, a rare pattern is not listed

- **State:** no bug
- **Test:** `causes::a_rare_pattern_is_listed_among_a_million_rows`, `causes::a_sample_that_misses_a_quiet_service_says_so_and_a_search_for_it_finds_it`

An independent reading of the journal and the manual listed it. `/patterns` listed only the patterns of a sample, and `/difference` and "Find the cause" are estimates.

**Fix.** If the count of all rows leaves some in no pattern, one more scan counts just those by their texts, and their patterns are listed too. `only_commonest` is then false.

**Left.** It stays true if those are over 2,000 patterns, or do not come in half of the time that is left. `/difference` and "Find the cause" still sample, and say so. The second test has six errors of a quiet service among 900,000 lines, which are found only if the search names that service.

**Cost.** One more scan for most such requests. It was not timed.

The first test fails on e4404e80 and passes now.

## Outcome
The answer says that it is a sample, and the manual says what one can miss. The test now asserts both the mark and the remedy.
