# CV15: Other shippers give up at their defaults

- **State:** partly fixed
- **Test:** `shippers::rsyslog_loses_nothing_that_was_refused`, `shippers::elasticsearchs_client_loses_nothing_that_was_refused`, `shippers::a_shipper_at_its_defaults_gives_up_in_an_outage`

Found by reading the manual. A stock Collector drops a batch after five minutes of refusals, Promtail after ten retries, and Fluent Bit after one.

**Cause.** A node has no disk, so in an outage it can only refuse.

**Fix.** The manual's settings for rsyslog and for Python's client are now run through an outage, a kill and a restart, and both had to be mended ([IN1](fixed/IN1-rsyslog-drops-every-line-after-an-outage.md), [IN5](fixed/IN5-pythons-client-gives-up-at-once.md)).

**Still open.** Fluent Bit, Vector, Filebeat and Promtail have not been run. No reply can make a shipper keep what its settings tell it to drop.

The last test shows that with Python's client, since those shippers are not among the tests' tools.

Neither Debian nor conda-forge, as far as it was within reach, has Fluent Bit, Filebeat, Promtail or that Vector, so they still have not been run.
