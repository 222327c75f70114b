# TZ4: One quoted date turns a file's dates round, and all its lines are refused

- **State:** fixed
- **Test:** `tests::doubts::a_quoted_date_does_not_set_the_order_of_a_files_dates`
- **Caused by a fix:** [CV18](../CV18-lines-whose-time-or-level-is-ambiguous.md)

Found by independent testing. A log of `01/10/2027` quoted one row that began with `25/12/2026`. All its lines were then of October, and refused as in the future. A follower stored 0 of 203, and passed over them.

**Cause.** The first line with a day over 12 gave the order of the whole file.

**Fix.** The learning is undone, and CV18 is open again. A vote, or a check against the file's last write, would still let a file's text move its other lines. Without the learning, such lines are stored and counted as unread.

The test was written with the fix. The script that first showed the bug failed before it, and passes now.
