# TV1: "Find the cause" blames steady warnings that a rule keeps for less than a day

- **State:** open
- **Test:** none yet. An outside script showed it
- **Caused by a fix:** that of TR6

Found by independent testing. Two services logged every 5 s for a day, one of them only warnings. Under the rule `service:noisy=2h`, `--since 10m` said that it "logs errors or warnings, against none usually". Without the rule, and on 46e06746, nobody is named.

**Cause.** `watched_seconds` counts the seconds in which any service has a row. So a time whose rows have expired passes for one without warnings.

**A cure, not tried.** Leave out of a service's baseline the time before its rule's cutoff.
