# KN133: At the full rate the registrars read more each minute

- **State:** fixed. Not yet repeated on real machines
- **Test:** `late_records_cost_no_reads_while_the_memory_of_absent_shards_holds_the_filters` and `a_new_registrar_reads_ahead_the_filters_of_recent_ids_as_far_as_they_fit` in `stratum-dedup`

Found by [half an hour on real machines](../../half-an-hour.md#the-half-hour). With one record in 200 up to an hour late, the registrars made 170 GETs a second in the first minute, and 4,300 in the 22nd. Independent testing showed it on one machine: 1,281 GETs in the first ten minutes of an hour, and 76,688 in the last (WL5).

**Cause.** A late record is looked up in the segments of its own time. The cache was filled with pages as they were written, at 18 bytes an id, while each filter, at 2, was thrown away. And each shard had an eighth of its node's memory, however few shards the node had. So five nodes of 8 GiB could hold seven minutes of filters at most.

**Fix.** Each filter is cached as it is written, and pages get the memory that filters leave. A node's memory for ids is divided among the shards that it has. What a shard gets beyond its eighth holds only filters, so it is given back at once when another shard comes.
A new registrar reads the filters of the last hour, newest first and four at a time. Otherwise it would be slow for its cold cache, and be replaced by another cold one.

**Evidence.** The same hour takes 338 GETs in its first ten minutes and 687 in its last, against 144 and 215 without late records.

**Cost.** Once filters fill the memory, pages keep only a 32nd of it, so a cut or regrouped retry of recent records reads pages that were cached before. An unchanged one [needs only its receipt](WL4-a-retry-reads-the-ids-of-its-second.md). A takeover reads up to 1.7 GB for each shard at the design load (computed).
An eighth for pages was tried first. It left too little for the filters of `random_uids_of_logs_that_state_no_time_are_ruled_out_by_filters`.
