# IN10: One forbidden program stops syslog for good

- **State:** same as AX1
- **Test:** `shippers::syslog::a_program_that_the_key_may_not_write_holds_up_no_other`

Found by independent testing. [AX1](AX1-one-line-stops-syslog-under-a-limited-key.md) has the cause and the fix.

The test failed before the fix and passes after it. So does the script that first showed the bug.
