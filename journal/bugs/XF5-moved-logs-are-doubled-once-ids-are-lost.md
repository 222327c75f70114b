# XF5: Once ids are lost, a forwarder's logs from a clock that is ahead are doubled

- **State:** fixed under an `Idempotency-Key`, and open without one
- **Test:** `the_row_of_a_moved_log_under_a_key_can_give_its_id_back` in `stratum-dedup`; open: `known_issue_the_row_of_a_moved_log_without_a_uid_or_a_key_keeps_no_id`

Found by independent testing. The fix of [WG2](fixed/WG2-a-retry-from-a-clock-that-is-ahead-is-doubled.md) caused it. Logs without uids or observed times, three days ahead, were stored under a key. Once both copies of the ids were lost, their unchanged retry was stored again, with a log that had been purged.

**Cause.** Such a log had the ids of one with its stated time, so nothing went into `_name`. But its row lies at the time of its arrival, where no retry seeks it.

**Fix.** That of [XF3](fixed/XF3-the-upgrade-doubles-a-keyed-retry-of-moved-logs.md). Under a key the log has the id of its place again, which its row keeps.

**What is left.** Without a key, logs that are under 250 hours ahead are still doubled once their ids are lost. To undo the fix there too would be worse, since release 0.4 doubled a block of them at every try, with sound ids. It did not if another record gave the block an identity, so that case is worse than it was. The cure is an id for the log's place that covers no time, and so goes into `_name`. That was not tried.
