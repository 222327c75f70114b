# AX1: One line of another service stops syslog under a limited key for good

- **State:** fixed
- **Test:** `shippers::syslog::a_program_that_the_key_may_not_write_holds_up_no_other`

Found by independent testing. With a key for `shop`, one line of cron's stopped its connection. Each such connection kept its place, so in the end the node read no syslog at all.

**Cause.** A forbidden service fails its whole request, which suits a sender that can be told. Syslog tried that request again without end.

**Fix.** Its intake rejects such messages singly. They are counted and logged like any rejection, and so raise `StratumDataDropped`. That comes before the record has an identity, since a receipt can tell only of rejections by time.

**Turned down.** To refuse a limited key at the start would stop nodes that work today. To store the lines under another service would go round the limit.

The test failed before the fix and passes after it. So does the script that first showed the bug.
