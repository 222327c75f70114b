# TY2: Files in rsyslog's default format get none of syslog's fields

- **State:** fixed
- **Test:** `tests::fields::a_format_with_a_grammar_gives_its_fields`

Found by independent testing. `syslog.appname:sshd` found nothing in Debian 12's `auth.log`. Release 0.2 does the same.

**Cause.** Without a priority, only syslog's old form of time showed a header, since `payment failed:` after any other time looks like a host and a program.

**Fix.** So does rsyslog's form, with six decimals and an offset, and any time of ISO 8601 with an offset if the program has a process's id, as in `journalctl -o short-iso`. Neither name may be a level.

**Cost.** A program that writes rsyslog's very form of time, and then two words and a colon, gets two attributes that it should not have. A line of `short-iso` without a process's id gets none.

The test was written with the fix. The script that first showed the bug failed before it, and passes now.
