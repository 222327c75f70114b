# CV31: Beyond a million logs, a rare pattern is not listed

- **State:** partly fixed
- **Test:** `causes::a_rare_pattern_is_listed_among_a_million_rows`

An independent reading of the journal and the manual listed it. `/patterns` listed only the patterns of a sample, and `/difference` and "Find the cause" are estimates.

**Fix.** If the count of all rows leaves some in no pattern, one more scan counts just those by their texts, and their patterns are listed too. `only_commonest` is then false.

**Left.** It stays true if those are over 2,000 patterns, or do not come in half of the time that is left. `/difference` and "Find the cause" still sample, and say so. No test shows that they miss a burst: which rows they draw is not specified, so it would assert an accident.

**Cost.** One more scan for most such requests. It was not timed.

The test fails on e4404e80 and passes now.
