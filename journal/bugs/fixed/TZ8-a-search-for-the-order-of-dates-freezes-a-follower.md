# TZ8: A large file of dates such as `01/09/2027` freezes the follower

- **State:** fixed
- **Test:** none of its own, since only a timing shows it. [TZ4](TZ4-one-quoted-date-turns-a-files-dates-round.md)'s fails if the search returns
- **Caused by a fix:** [CV18](../CV18-lines-whose-time-or-level-is-ambiguous.md)

Found by independent testing. Beside a log of 245 MiB without a day over 12, a follower did nothing else for 11 s, and missed a file that lived for 3 s.

**Cause.** It sought the order of the dates to the file's end, in the loop that polls.

**Fix.** That search is gone. The script that first showed the bug failed before, and passes now.
