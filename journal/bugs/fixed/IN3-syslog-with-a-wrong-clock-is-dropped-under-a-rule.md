# IN3: Syslog from a wrong clock is dropped once there is a retention rule

- **State:** fixed
- **Test:** `shippers::syslog::a_time_that_a_retention_rule_would_refuse_gives_way_to_that_of_arrival`

Found by independent testing. A device was 60 days behind. Once a rule kept another service for 400 days, all its messages were read and thrown away.

**Cause.** Syslog had its own definition of a time that would be refused, by the longest retention, and discarded the intake's verdict.

**Fix.** That definition is gone. The writer asks the intake what would become of the record (`Intake::foresee`), by the same clock and rules that then judge it.

The test failed before the fix and passes after it. So does the script that first showed the bug.
