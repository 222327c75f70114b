# PG2: `stratum purge -` reads only the first line of its search

- **State:** fixed
- **Test:** `removal::purges::every_line_of_standard_input_is_part_of_the_search`

Independent testing piped in `service:checkout` and `user.id:4711` on two lines. All of the service's records were removed.

**Cause.** It read one line, which suits a terminal.

**Fix.** It reads all of its input, without a byte order mark or the space around it. It does so at a terminal too, where a pasted second line would otherwise have answered the question.

The test fails on 0.2.0. The outside script failed before and holds now.
