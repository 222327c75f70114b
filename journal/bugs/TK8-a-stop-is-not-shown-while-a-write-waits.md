# TK8: A node that stops while it cannot store goes on accepting syslog

- **State:** partly fixed
- **Test:** `inputs::syslog::tests::a_stop_is_shown_to_the_sender_though_a_write_cannot_end`, `shippers::syslog::known_issue_a_node_that_stops_without_a_leader_loses_the_syslog_that_it_has_read`

Found by independent testing. A whole cluster was stopped at once, and 240 of rsyslog's 300 lines were lost.

**Cause.** A connection looked for the stop only between writes, and without a leader its write never ended.

**Fix.** The connection's end is shown beside the reading, at once.

**Still open.** The script now loses 8 lines, those that had arrived when the leader left. A cure would have the last leader wait for the ingesters' last writes, which was not tried.

The test was not run without the fix.
