# NU7: Syslog that cannot be stored raises no alert

- **State:** fixed
- **Test:** `operation::alerts::a_deleted_syslog_key_and_a_broken_keys_file_each_raise_an_alert`

Found by independent testing. Its tries were not counted. They now are, under the route `syslog`. `StratumWritesRefused` judges that route by itself, since a connection that is held up tries too seldom to reach 5% of all writes.

The test passes. It was not seen to fail without the fix. The script that first showed the bug is broken on 040acfe7, and now holds.
