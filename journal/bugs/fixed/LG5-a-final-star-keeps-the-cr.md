# LG5: A final `*` of `parse` keeps the CR of a CRLF

- **State:** fixed
- **Test:** `search_fields::a_final_star_leaves_out_the_whole_line_break`

Independent testing found it. Over Windows stack traces, `parse "failed: *" as reason | stats count() by reason` had two groups that looked alike.

**Cause.** The star became `.*`, which stops only at LF.

**Fix.** It now ends on a character that is neither. A lone CR within the line is kept, as the other stars keep it.

The test fails against the server of 040acfe7 and passes now, and the script that first showed the bug holds.
