# N: `stratum ingest` takes some dated layouts for untimed, and stores them again after rotation

- **State:** open for layouts whose time one line does not make certain; fixed for the others
- **Found by:** an independent test of the loader
- **Test:** `ingest::file_identity::tests::histories`, the kinds `vhost`, `audit` and `json`

## How it showed
Load 300 lines, append 20, run logrotate with `create` and `compress`, and load again. In 26 of 45 layouts the store then had 620 rows. The command said so, and lost nothing.

## Cause and fix
A file's successor is known by its dates, and `times.rs` had only its own notion of a date, which is frozen because uids depend on it. But they depend only on where text becomes *unique*.
So a time that the parser is sure of now makes text *timed* too. That mends 15 layouts, among them Apache's `other_vhosts_access.log`, auditd's, journald's JSON, `date -R` and AWS's load balancers.

## Still open
- The parser settles the time only by the lines around it: uWSGI, HDFS, Nagios. The whole parser could be asked, but its answer depends on the clock and the retention.
- The parser reads no time: LTSV, Zabbix, Envoy's `start_time`, `update-alternatives`, `2027-01-08-14:00:00`, times without seconds, and access logs without their dashes or with a space in the user's name. Teaching it those mends this too.

`delaycompress` with `create`, or `--follow`, avoids it.
