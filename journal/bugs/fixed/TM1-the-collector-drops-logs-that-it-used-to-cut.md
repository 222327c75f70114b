# TM1: The supplied Collector drops large logs that it used to cut

- **State:** fixed
- **Test:** `go::collector::values::a_log_that_is_larger_as_protobuf_than_its_text_is_cut_and_not_dropped`
- **Caused by a fix:** TF1

Found by independent testing. Five logs of over 1 MiB got a 200 and were never stored: long lists of paths, of lines and of bytes, backslashes beside a NaN, and a text with 200 doubles.

**Cause.** `transform/size` took off all that escapes and base64 add, which had been its margin. What was left was less than the protobuf, so these were judged to fit.

**Fix.** That measure is undone. The cost is that [TF1](TF1-the-collector-cuts-records-that-fit.md) is partly back, as a cut that is marked.

**Turned down.** A margin for each value. It would be one more estimate, whose errors lose records.

Both measures dropped a map of over 1 MiB with a NaN, a list of 6,300 small maps of just over 1 MiB, and a body of 1 MiB with 1,500 attributes. [An upper bound](TF1-the-collector-cuts-records-that-fit.md#fix) has since replaced them.

The test has the cases of the script that showed the bug. It was not run without the fix.
