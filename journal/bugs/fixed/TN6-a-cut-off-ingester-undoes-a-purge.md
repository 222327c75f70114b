# TN6: An ingester that is briefly cut off stores purged logs again

- **State:** fixed
- **Test:** `tests::purges::a_piece_that_was_judged_before_a_purge_is_judged_again` and `a_stream_of_purges_starves_no_write`, in `stratum-ingest`

Found by independent testing. A block of 40 logs was purged while an ingester could not reach the leader. It got the first ten again, the link healed a second later, and they were back. Release 0.2 stores them even without the fault.

**Cause.** For a batch without ids, `Catalog::hold` takes `purged_before` from the last heartbeat, however old. The leader does not check the commit against newer purges.

**Fix.** Each commit of logs tells the version whose purges its ingester knew. The leader refuses it if a purge of that tenant and those times has been listed since. The ingester then asks for a heartbeat, and judges the batch again. So a piece is also caught if the purge begins during its upload.

A batch is refused for that only once, since by then it knows every purge that began before it arrived. To check each round was turned down: a script that purges one user after another would have starved all the tenant's writes.
To ask for a heartbeat before each batch was turned down too. It costs every store a call, and misses a commit that is held up.

**Cost.** A file of logs that is on its way as a purge of its times begins, or changes its state, is built and uploaded twice. Release 0.2 skips the new field, so its leader refuses nothing.

**Limits.** A piece that is committed between a purge's search and its start is a record that came after the search. A new leader adopts an upload without this check, since that may have been acknowledged.

The first test fails without the fix. The script that first showed the bug now holds.
