# XA4: One late log in 200 leaves a busy store without timelines

- **State:** open
- **Test:** `policy::timelines::tests::known_issue_late_rows_hide_that_a_store_is_busy`, in `compact`

Independent testing sent one node 20,000 logs a second, one in 200 of them up to an hour late. No timeline was written, so the edges of exact counts were scanned. Without the late logs all were counted by timelines. No answer was wrong.

**The cause, read from the code.** `wants_timeline` estimates the last minute's rows from entries, which spread a file's rows evenly over its times. A first merge parts late rows from the others, but in a day of less than one full file the next merge joins them again. The rows of some seconds then count as spread over an hour.

**No fix has been built.** To count all the rows of a file that ends in that minute would give timelines to thin stores and to bulk loads. To go by how fast files arrive would too, since a merge makes a file new again. What is left is to sample the times of the job's own rows, as a first merge does, or to keep late files apart in small pools as [in dense hours](../hours.md).
