# XF11: A purged log keeps out a longer one that begins like it

- **State:** open
- **Test:** none

Found by independent testing of the fix of WD1, which caused it. After a purge of one line, that line with a stack trace, at the same time and service, is rejected whole and counted.

**Cause.** `purged_rows` stops a row if any run of its lines has a purge's mark. It could store the other lines, as a retry across a rejection does.
