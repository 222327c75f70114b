# N: A tail's last page says that it has caught up, while rows wait and its snapshot expires

- **State:** fixed
- **Test:** `the_last_page_of_a_tail_is_behind_or_else_of_the_newest_snapshot` and `a_tail_gets_its_last_page_though_the_look_beyond_it_hangs`

## How it showed
In a fault run on 646a48f, with a snapshot lifetime of 15 s, a tail got a 410 only 10.5 s after an answer with `behind: false`.

One node shows both halves, with a lifetime of 4 s, a stale limit of 2 s and pages of one row. A matching row was stored between two pages that were 6.5 s apart.
The second said `behind: false`, though that row was waiting. With a row that did not match, the next request got a 410, 3.5 s after `behind: false`.

## Cause
Rows that do not fit one answer are paged at the snapshot of the first page. The last page reported that snapshot, left the cursor on it, and said `behind: false` without looking further.
So the reader was as far behind as its paging had taken, and was told that it could rest. No row was skipped.

## Fix
After the last of several pages, the node looks for one matching row between that snapshot and the newest. If there is none, the answer and its cursor move to the newest.
If there is one, or the look fails or takes half of the time left, the answer says `behind: true`. A reader whose pages take longer than the lifetime still gets a 410, as promised.

The fault checker judged a tail whenever `behind` was false. It now does so whenever a snapshot's pages end, which are the same occasions as before.

## Cost
One more scan, for a single row, at the end of each run of pages. A tail whose rows fit one answer pays nothing. No format or protocol changed.

## Review
A second engineer tailed in pages of one or two rows for 20 s under writes. 646a48f said `behind: false` 17 times while an acknowledged row waited, and this build never. Both gave every row once.
Reading found that a slow look could use up the request's deadline, and so cost it a page that was ready. The look now gets half of the time left.
The checker is as strict: a tail's cursor has a `.` exactly when `behind` used to be true. The fault run that first showed the bug was not repeated.

Another engineer read the look's timeout, and found no fault. A scan sets the snapshot only once it has answered, and a look that is cut short leaves the cursor on the finished snapshot with `behind: true`, so no row is skipped.
The next request makes no such look, and has its whole deadline for the same rows. Its test was seen to fail, with a 504, when the look was given more than the time left.
That test passed 300 times of 300 on a busy machine.
