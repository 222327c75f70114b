# IN8: rsyslog, set up as the manual says, loses lines at each clean restart

- **State:** same as IN1
- **Test:** `shippers::rsyslog_loses_nothing_that_was_refused`

Found by independent testing. Three restarts at 200 lines a second lost about 260. A node that is stopping refuses writes, and rsyslog emptied the buffer with the refused lines when the connection then failed. [IN1](IN1-rsyslog-drops-every-line-after-an-outage.md) has the cause and the fix.

The test failed before the fix and passes after it. So does the script that first showed the bug.
