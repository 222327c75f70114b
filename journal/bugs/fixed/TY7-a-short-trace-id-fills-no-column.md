# TY7: A line's trace id of 16 digits fills no column

- **State:** fixed
- **Test:** `tests::fields::a_trace_id_may_have_sixteen_digits`

Found by independent testing. `trace_id:a3ce929d0e0e4736` found the span, and neither of the two logs with that field. Release 0.2 does the same.

**Cause.** Searches pad such an id with zeros, and the parser took only 32 digits.

**Fix.** Text, JSON and Loki's metadata pad it too. The attribute stays, as the line spells it. Rows that are stored keep their reading.

The test was written with the fix. The script that first showed the bug failed before it, and passes now.
