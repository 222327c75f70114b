# TZ2: A sentence after Python's `isoformat()` passes for rsyslog's header

- **State:** partly fixed; the rest is undecidable
- **Test:** `tests::fields::a_sentence_after_rsyslogs_form_of_time_names_no_service`, `a_sentence_after_rsyslogs_form_of_time_is_read_as_a_header_and_stays_whole`
- **Caused by a fix:** [TY2](fixed/TY2-rsyslogs-files-get-no-fields.md)

Found by independent testing. Over `--syslog`, `2027-01-10T00:51:18.336502+00:00 Connection failed: timeout` got the service `failed` and the host `Connection`. A limited key dropped it.

**Cause.** The forms that were added for rsyslog's files also named a message's service and host.

**Fix.** That part is undone: a message that begins with such a time names neither.

**What remains.** The line gets `syslog.hostname` and `syslog.appname`. Its form is that of rsyslog's `web-1 sudo: no`, and without them a search for `syslog.appname:sudo` would miss lines, which is worse.

The test was written with the fix. The script that first showed the bug failed before it, and now shows only those two attributes.

**Outcome.** `Connection failed:` has the form of `web-1 sudo:`. The body stays whole. The manual states that reading, and `a_sentence_after_rsyslogs_form_of_time_is_read_as_a_header_and_stays_whole` now asserts it.
