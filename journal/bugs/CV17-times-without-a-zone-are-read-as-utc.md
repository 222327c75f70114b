# CV17: Times without a zone are read as UTC on a node's routes, with no notice

- **State:** undecidable; the reading is marked
- **Test:** `inputs::tests::envelopes::a_time_without_a_zone_is_marked_where_no_reply_can_say_so`

Found by reading the manual. With the manual's configuration for rsyslog, the logs of a machine in New York were stored five hours early.

**Cause.** A document had no way to state its zone, and the reply to lines did not say that one was assumed.

**Fix.** A document's `event.timezone`, which is Elastic's name for it, is the zone of its times, and the configuration for rsyslog sends it. The reply to lines has `assumed_zone`. A time of syslog's that gives way to that of arrival is kept in `stratum.stated_time`.

**Still open.** A document without that member is read as UTC, as Elasticsearch does, and RFC 3164 in the node's zone. Nothing in those bytes says otherwise.

**Cost.** A document with another zone than UTC is parsed twice.

The tests were written with the fix, and were not seen to fail.

**No fix exists for the rest.** A document that is written at 11:00 in New York and sent at once has the bytes and the arrival of one that is written at 11:00 UTC and waits five hours in a queue.

**Outcome.** A document, a message of syslog and a Loki entry now get `stratum.assumed_zone`, so a search finds the senders that need a zone. Lines do not, since their reply says it.
