# IN11: rsyslog, set up as the manual says, cuts lines at 8 KB

- **State:** fixed
- **Test:** `shippers::rsyslog_loses_no_text_of_a_long_line`

Found by independent testing. Of a line of 20,000 bytes, 8,096 were stored.

**Cause.** The configuration left `maxMessageSize` at its default.

**Fix.** It is 256 KiB, as for other lines, and a longer one is split and not cut. A limit of 1 MiB would allow only a quarter of the lines in a batch ([IN1](IN1-rsyslog-drops-every-line-after-an-outage.md)).

**Wrong guess.** With the action in a ruleset of its own, a line that is split was lost whole. The test caught that.

The test failed before the fix and passes after it. So does the script that first showed the bug.
