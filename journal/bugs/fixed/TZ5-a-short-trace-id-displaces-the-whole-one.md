# TZ5: A short trace id takes the column from the same line's whole one

- **State:** fixed
- **Test:** `tests::fields::a_whole_trace_id_outranks_a_short_one`, `inputs::tests::a_short_trace_id_in_metadata_does_not_displace_the_lines_whole_one`
- **Caused by a fix:** [TY7](TY7-a-short-trace-id-fills-no-column.md)

Found by independent testing. A line had a trace's id and also its last 16 digits. The column got the padded short one, so the trace's logs lacked that line.

**Cause.** The first key with either length counted.

**Fix.** An id of 32 digits comes first: in text, in JSON, in a line that JSON wraps, and beside Loki's metadata.

The tests were written with the fix. The script that first showed the bug failed before it, and passes now.
