# TX3: An ingester that slept through a shortened retention acknowledges logs that no query can see

- **State:** fixed
- **Test:** `retention::an_ingester_that_was_paused_acknowledges_nothing_as_old_as_what_was_dropped_meanwhile`

Found by independent testing, first with a record of clients under faults. Release 0.2 has it too.

**How it showed.** An ingester was paused for longer than `--grace`. Meanwhile the retention was shortened, old rows were dropped for good, and it was raised again. A backfill that reached the ingester as it woke got a plain 200, and its logs were in no snapshot. Three seconds later it would have been told that they are too old.

**Cause.** A request is decoded by the leader's last word. [Rejections were confirmed](N-rejected-by-an-old-retention.md), and acceptances were not, since a record that a shorter retention hides has merely expired. That reasoning fails if the retention is long again by then.

**Fix.** No request is decoded by a heartbeat that is over 8 s old, nor by older rules than that heartbeat names. Its upload already had to wait for such a heartbeat, and both now use one function. A request that was decoded before the pause needs nothing: it was under way while the retention was short, so it counts as stored and then dropped.

**Limit.** A `--grace` of under 8 s leaves that much of the gap. The default is a day.
