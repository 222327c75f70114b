# TY1: A line's `severity=` or `date=` is no field, though it is not its level or time

- **State:** fixed
- **Test:** `tests::fields::pairs_become_attributes_and_the_line_stays_whole`

Found by independent testing. Of `level=INFO msg="alert sent" severity=critical`, `severity:critical` found nothing, and a count by `severity` looked whole. Release 0.2 does the same.

**Cause.** Every pair that could state a time or a level was left out, whether or not it had.

**Fix.** Only the first pair with the header's very time is left out, and only the first with a level, unless the header has one outside a pair. An id is left out only if its column has it. Rows that are stored keep their reading.

The test was written with the fix. The script that first showed the bug failed before it, and passes now.
