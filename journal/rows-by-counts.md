# Finding the newest and the slowest rows by their counts

**The problem.** A newest-first scan reads waves of row groups until it has enough. For a rare word that is every body back to the
300th match, and for a word that a service never logs, all of them. `ORDER BY duration_ns DESC LIMIT 100` had no shortcut at all. Footers
know each row group's longest span, but every file must be opened to ask them.

**The decision.** Summaries already count any everyday predicate by service and period, so a scan asks them, as an ordinary request for
groups, and then reads only the services and periods that have a count, or that summaries could not judge (`scan/src/locate.rs`). Nothing
new is stored. Counts only narrow the scan, which still tests every row.

| when to ask, for the newest | |
|---|---|
| Always, first | Two to four more round trips for every page, though most searches are common enough to end in the first wave |
| By a guess at how rare the predicate is | There is nothing to guess from but the summaries themselves |
| **After the first wave, if the next would not finish the job** | **Chosen.** A common search pays nothing. A rare one has wasted one small wave |

Counting a month by ten seconds would read 360 times the periods, so it counts by the hour, a day and then a week at a time, and counts again
by ten seconds only the hours that it needs. For the slowest it takes the durations' counts, finds the bucket that the 100th lies in, and
adds its start to the predicate. Footers then narrow each hour to a few row groups, so those hours are not counted again.

In a test with 100 files, the ten newest rows with a rare word are found by reading 10 of them, and the four slowest spans by reading one.
Neither has been timed at true density.

**A wrong guess.** I first counted only the times that the first wave had left. The rows that it had already found then counted for nothing,
and one file too many was read.
