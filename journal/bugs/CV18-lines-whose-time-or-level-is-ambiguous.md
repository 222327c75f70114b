# CV18: A line whose date or level has two readings may get the wrong one

- **State:** undecidable
- **Test:** `tests::doubts::dates_whose_order_is_not_given_are_counted_as_unread`

Found by reading the manual. `03/04/2027` is not read without `--date-order`, so its line has the time of the one before. A printed listing is stored at its dates, and Python's level 40 as pino's warning.

For the last two no fix is possible: two programs write the same bytes, and mean different things.

**Tried and undone.** A load learnt the order from the first day over 12 in the file. One quoted date then [had a whole file refused](fixed/TZ4-one-quoted-date-turns-a-files-dates-round.md), and the search [froze a follower](fixed/TZ8-a-search-for-the-order-of-dates-freezes-a-follower.md). A file from the first twelve days of a month has none, so one source would be read in some weeks and not in others, and `27/01/08` has two orders even so. Such lines are counted as unread, and the command says so.

**Outcome.** The date is counted as unread, and a level's number is kept. The manual states that reading, and `dates_whose_order_is_not_given_are_counted_as_unread` now asserts it.
