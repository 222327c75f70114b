# WD1: A purged log of release 0.3 returns if a later release parses it otherwise

- **State:** fixed, but for older rows only at times finer than a millisecond ([XF4](../XF4-a-purge-rejects-other-logs-of-its-time.md))
- **Test:** `accidents::readings`, end to end

Found by independent testing. Release 0.3 stored logs over `_bulk`, Loki's route and `/api/v1/lines`, and one of each was purged. A re-batched retry to release 0.4 stored it again if it had a time without a zone, a trace id under a new name, `dd.service` or a stack trace.

**Cause.** A tombstone had only hashes of the parsed row, so only the parser that made the row could match it.

**Fix.** From level 4 a row keeps a hash of each line as it was sent, and its tombstone a mark of those. An older tombstone that equals no row of the request stops every such log at its service and time. [Compared as sent](../../compared-as-sent.md) has the design.

**Cost.** Nine characters of `_name` for each line, of which six bytes do not compress. Beside an older tombstone, a different log of the same service and time is rejected and counted.
