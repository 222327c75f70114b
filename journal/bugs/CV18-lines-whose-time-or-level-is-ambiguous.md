# CV18: A line whose date or level has two readings may get the wrong one

- **State:** partly fixed
- **Test:** `tests::doubts::a_day_over_twelve_shows_the_order_of_a_files_dates`, `known_issue_the_order_of_a_pipes_dates_is_not_learnt`

Found by reading the manual. `03/04/2027` is not read without `--date-order`, so its line has the time of the one before. A printed listing is stored at its dates, and Python's level 40 as pino's warning.

For the last two no fix is possible: two programs write the same bytes, and mean different things.

**Fix.** `stratum ingest` looks ahead in a named file whose lines begin with such dates. The first with a day over 12 gives the order of all, the earlier ones too. A line's uid does not depend on its time, so a reload stores nothing again. The test was written with the fix, and the former command leaves those dates unread.

**What remains.** A file from the first twelve days of a month has no such day, and `27/01/08` has two orders even so. No fix is possible for those. Their lines are counted as unread, and the command says so.
A pipe or a request could learn the order as it goes, which was turned down. A live sender's lines get their time of arrival, which is right. From the 13th of each month they would get their stated time instead, which a node reads as UTC, and so be hours off for half of each month.

**Cost.** A file of such dates without a day over 12 is read once more.
