# TN6: An ingester that is briefly cut off stores purged logs again

- **State:** open
- **Test:** none yet. An outside script showed it

Found by independent testing. A block of 40 logs was purged while an ingester could not reach the leader. It got the first ten again, the link healed a second later, and they were back. Release 0.2 stores them even without the fault.

**Cause.** For a batch without ids, `Catalog::hold` takes `purged_before` from the last heartbeat, however old. The leader does not check the commit against newer purges. No fix has been tried.
