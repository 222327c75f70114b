# NU5: The alert for a broken keys file can never fire

- **State:** fixed
- **Test:** `operation::alerts::a_deleted_syslog_key_and_a_broken_keys_file_each_raise_an_alert`

Found by independent testing. The rule waited five minutes, and after one the node refuses scrapes. The rule now waits one, and a node's last value stands while it is down.

Keeping `/metrics` open to the last good key was turned down, since nobody may be let in by then. So one scrape must fall within that minute, and `StratumNoLeader` can still fire beside it. The runbook says where to begin.

The test passes. It was not seen to fail without the fix. The script that first showed the bug is broken on 040acfe7, and now holds.
