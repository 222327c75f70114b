# PR1: An RFC 5424 message loses the level that its text states

- **State:** fixed
- **Test:** `inputs::tests::envelopes::one_line_gives_the_same_row_by_every_input`

Found by independent testing. `level=error` under the priority `info` was stored as INFO, though RFC 3164's form gave ERROR.

**Cause.** Only `<30>1 ` was cut off. The host, the program and the dashes then passed for a sentence, which ends a line's header.

**Fix.** `logparse::syslog` finds the whole header, with structured data and a byte order mark, and the text behind it is read as any line is. That holds in files too. The body is still the whole message, and no identity depends on it.

One case of `layouts.txt` expected the priority to beat a text that begins with `ERROR`. That contradicts the manual and RFC 3164's form, so it now expects that only within a sentence.

The test failed before the fix and passes after it. So does the script that first showed the bug.
