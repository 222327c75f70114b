# XD3: `stratum purge` leaves a word that only a summary has

- **State:** open
- **Test:** none

Found by independent testing of the fix of [XC2](fixed/XC2-a-summary-keeps-the-words-of-expired-rows.md). If no stored row matches, the command says so, exits with 1 and sends no purge. A summary of expired rows can still have the word, for up to a day. The same purge over HTTP erases it.

To send a purge all the same would cure it. But a mistyped search would then cost a large store hours of deriving, so the dry run should first say whether anything derived reaches back so far.
