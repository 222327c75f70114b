# WG2: A forwarder's retry from a clock that is ahead is doubled, and different events become one

- **State:** fixed, from feature level 4 on
- **Test:** `tests::forwarded` in `stratum-inputs`

Found by independent testing. Under `Stratum-Acknowledged`, a log with a uid or a span that was just over a day ahead was stored again six seconds later. So was a span just over a day and a half ahead, and at every try a block with precise times. Three events with one uid and body, a second apart and three days ahead, became one.

**Cause.** The node changed the time by its own clock, and then made the id.

**Fix.** `dedup/src/record_ids/altered.rs` gives the record ids of what was sent. The plain cure, to give it only the id of an unmoved try, was rejected: such an id has no receipt, so one from the year 2200 would never expire, and its loss would put all times until then within the horizon of lost ids. So a named record has an id that expires with its row, and that of an unmoved try only if it is under 250 hours ahead. The id of release 0.4 is asked about and never written.

**Cost.** One or two more lasting ids for each moved record. Logs without a uid are still doubled if their distance crosses 250 hours between two tries, or a day while they keep their observed time or have a key. The supplied Collector gives every log a uid.

This fix caused [XF3](XF3-the-upgrade-doubles-a-keyed-retry-of-moved-logs.md), [XF5](../XF5-moved-logs-are-doubled-once-ids-are-lost.md) and [XF7](XF7-the-upgrade-doubles-a-masking-tenants-moved-logs.md).
