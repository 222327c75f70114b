# TB2: A piped search stops halfway with a syntax error

- **State:** fixed
- **Test:** `cli::answers::a_value_that_looks_like_a_list_is_judged_by_the_whole_range`

Independent testing found it. `stratum search -ports:80,443 | wc -l` printed a quarter of its lines, and exited with 2.

**Cause.** Whether such a value is a mistake depends on the rows in the range. Each slice of time was asked for as a search of its own, and each page was judged again too.

**Fix.** Such a search is not sliced, and a page with a cursor is not judged again.

**Cost.** It is read by one cursor, and so more slowly.

The test fails against the server of 040acfe7 and passes now, and the script that first showed the bug holds.
