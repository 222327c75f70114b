# WC20: Syslog that a stopping node masks loses its time and service

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `removal::masking::left_syslog::it_is_stored_as_it_would_have_been_at_once`

**What happened.** With a pattern for dates, such a message was stored ten minutes late. A service that a pattern touched became `***`, and not its pseudonym.

**The cause.** The frames were masked as raw text, and parsed afterwards.

**The fix.** They are masked as logs, by the code of the write path, so values on later lines count too. The time, service, host, level and mark go with each frame, in a field that older nodes skip. A limited key's services gain the stored names of those that it may write.

**What it costs.** Other fields still come from the masked text. If the key had ended, another node's key must allow the pseudonym.
