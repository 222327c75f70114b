# SX10: Bulk replies that nobody reads take a node past its memory

- **State:** fixed
- **Test:** `inputs::tests::unread_bulk_replies_stay_charged`

Found by independent testing. Four hundred slow clients, each with a reply of 500,000 items, took a node of 512 MiB to 760.

**Cause.** A reply kept its items and a chunk after the request's memory had been given back.

**Fix.** A `Reply` cannot be made without a reservation, which is split off the request's before anything is stored. Each chunk holds it until the connection has written that.

**Cost.** Slow readers now use up their tenant's share of the memory for writes, and its further writes get a 429.

The test was written with the fix, and was not seen to fail. The script that first showed the bug holds now.
