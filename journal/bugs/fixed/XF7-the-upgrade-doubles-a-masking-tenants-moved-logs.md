# XF7: If a tenant masks, `stratum upgrade` doubles the Collector's retry from a clock that is ahead

- **State:** fixed before any release had it
- **Test:** `tests::moved_logs` in `stratum-ingest`; `the_id_that_release_0_4_gave_a_moved_log_is_found_whether_or_not_it_was_sealed` in `stratum-dedup`

Found by independent testing. The fix of [WG2](WG2-a-retry-from-a-clock-that-is-ahead-is-doubled.md) caused it. Logs with uids, three days ahead, were stored at level 3 for a tenant that masks. After `stratum upgrade` their unchanged retry was stored again, with a log that had been purged.

**Cause.** A moved log has a new id from level 4 on, and asks about the one that release 0.4 gave it. It asked only about the unsealed form, since former ids had all been those of release 0.1, which sealed none.

**Fix.** `dedup/src/record_ids/former.rs` asks about both forms of that id.

**Cost.** One more id in the question, for each moved log of such a tenant.
