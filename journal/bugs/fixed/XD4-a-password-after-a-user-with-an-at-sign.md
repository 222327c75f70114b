# XD4: A password after a user's name with an `@` reaches senders

- **State:** fixed
- **Test:** `operation::starting::unusable_settings_are_named_but_not_quoted`

Found by independent testing of the fix of WG6. Release 0.4 has it too. `http://bob@corp:hunter2@host` passed the guard.

**Cause and fix.** The guard cut the URL at its first `@`, and the client cuts at its last. Now both do.
