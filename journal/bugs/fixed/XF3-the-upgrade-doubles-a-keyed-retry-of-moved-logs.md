# XF3: `stratum upgrade` doubles a forwarder's keyed retry from a clock that is ahead

- **State:** fixed before any release had it
- **Test:** `tests::moved_logs` in `stratum-ingest`; `a_moved_log_under_a_key_has_the_ids_that_release_0_4_gave_it` in `stratum-dedup`; open: `known_issue_a_keyed_log_without_a_uid_has_other_ids_once_it_is_not_moved`

Found by independent testing. The fix of [WG2](WG2-a-retry-from-a-clock-that-is-ahead-is-doubled.md) caused it. Logs without uids, three days ahead, were stored at level 3 under an `Idempotency-Key`. After `stratum upgrade` their unchanged retry was stored again, with a log that had been purged.

**Cause.** From level 4 on such a log had the hash and the clock of what was sent. That changed the ids of its request, its block and its place.

**Fix.** That part of the fix is undone for a request with a key, which had an identity without it. Its logs have the ids that release 0.4 gave them.

**Cost.** As in release 0.4, such a request is doubled if its logs come within a day of the node's clock between two tries. That takes a clock which is wrong by a day to within the delay of the retry. The bug took only one that is over a day ahead, and also undid purges.

**What is left.** Without a key, the ids still change with the level. Release 0.4 doubled such logs at every try, unless another record gave their block an identity. In that case a retry across the upgrade doubles them, as `docs/upgrading.md` says.
