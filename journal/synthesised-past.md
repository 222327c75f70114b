# A month of Kestrel on one machine

*This design has been replaced: [true-rate.md](true-rate.md) says why, and by what. Its code is in commit 9246220c.*

**The problem.** `wide` held five real minutes. Nothing showed a catalog of a million entries, a look-up in thirty days' indexes, or a
count over 720 hours. A real month is 4.9 trillion records and 250 TB, and writing one day of it would take a machine two days.

A query's cost follows the objects that it touches, so only those need be of the right number and size. [benchmark-runs.md](benchmark-runs.md#day-thirty) has its results.

## The options

| option | |
|---|---|
| Real rows, thinly spread over 30 days | This is `wide-days`. The writers see a thin store and make other choices, and the catalog has a thousandth of its entries |
| Write summaries straight from the generator's distributions | Full size at every grain, but a second implementation of the format, which would drift from the real one. One day would still be hundreds of gigabytes |
| Repeat one real minute through the day, by shifting its counts | Needs code inside each format. Templates would not grow, and the size is as above |
| **A burst at the true rate in each hour of one day, through the real writers; that day under 30 days' names** | Chosen. It calls only the writers' public functions (`writers.rs`), so it follows the formats as they change |

The others were only reasoned about.

**One object under many names.** A true day's index is cut into 4,096 parts by the hashes of its keys, and a look-up reads the one part
that can hold its key. A second of each hour is one part in 3,600, so the sample's whole index is about as large as one true part. It is
served under the names of all 4,096. A look-up then finds what it should, through a footer of the true size, and no cache shares bytes between
two names. The sample's summary is cut into 16, and each of those stands for the 256 true parts that it contains.

The server needed no code for this. Rollups and summaries held a few absolute times in their footers, which are now read relative to
their entry's day, as all their other times were.

**Data files do not exist.** They could have been aliases of one real file whose rows match nothing. But then a query that wrongly fell
back on rows would get a short answer, slowly. A missing file fails it at once, and names the file.

**The oracle** replays each burst once, and counts it for every day on which it is served. Odd days have one hour twice, so a count from
the wrong day is wrong.

## What it shows, and what it makes too cheap

| | as on day 30 | too cheap |
|---|---|---|
| the catalog | its entries, a cold node's start, and pruning by entries | no late files; one object for each key in a finished day, where the merge policy may leave four |
| a trace by id | the look-ups in every day's index | its spans lie in one file of a second, not in one of an hour for each service |
| one term over days | the objects, the round trips, and a count for each hour of a common term | rare terms have only the bursts' counts, and a minute or ten without a burst has none |
| a filter in one service | the objects and the round trips | **by far.** A service has the templates and the 10 s periods of the bursts alone. Judge this class on `dense` |
| errors by service | the hours | the seconds and minutes at the window's start are mostly empty |
| rows, scans, and ids that recur | nothing: they are asked of the real minutes only | |

The last hour or two before the real minutes are empty, because the real minutes' late rows reach into them. A day's merges are not
run, and S3's own partitioning is not modelled.

The sample's objects are made from real generated rows by the code that the compactor calls, so they need no check against real ones
of the same rows. They do differ in one way: the compactor summarizes 20 s at once, and a shorter burst repeats less, so its summary is
larger for each row.

## Wrong guesses

- I merged each day's summaries whole, as one job. That took 200 s for bursts of half a second. Cutting each hour into parts first lets
  all cores merge.
