# N: `stratum ingest` takes some dated layouts for untimed, and stores them again after rotation

- **State:** fixed for every layout whose time is read. Other text is untimed, which is a rule
- **Found by:** an independent test of the loader
- **Test:** `ingest::file_identity::tests::histories`, the kinds `vhost`, `audit` and `json`

## How it showed
Load 300 lines, append 20, run logrotate with `create` and `compress`, and load again. In 26 of 45 layouts the store then had 620 rows. The command said so, and lost nothing.

## Cause and fix
A file's successor is known by its dates, and `times.rs` had only its own notion of a date, which is frozen because uids depend on it. But they depend only on where text becomes *unique*.
So a time that the parser is sure of now makes text *timed* too. That mends 15 layouts, among them Apache's `other_vhosts_access.log`, auditd's, journald's JSON, `date -R` and AWS's load balancers.

A second pass taught the parser uWSGI, LTSV, Zabbix, `update-alternatives` and `2027-01-08-14:00:00`. A doubtful time, as in HDFS's and Nagios's logs, now counts once the line before has one within a day of it,
which was already the rule for a bare Unix time. Asking the whole parser was rejected, since its answer depends on the clock and the retention.

## What stays untimed
Times without seconds, a lone `start_time`, and access logs that begin with a host's name and lack their dashes, or have a space in the user's name. Nothing in such a line shows that the date is its own,
and a report that is printed again has the same dates. To take it for the same file would lose the second run. `delaycompress` with `create`, or `--follow`, avoids the double.
