# N: A retry that is cut or regrouped across the upgrade from e3ae1b8 is doubled

- **State:** ended: [rolling upgrades begin at 9246220c](../../feature-level.md#what-was-deleted)
- **Test:** `a_retry_that_is_regrouped_across_the_upgrade_from_e3ae1b8_is_stored_once`, `a_retry_that_is_cut_across_the_upgrade_is_known`, `legacy_ids_of_blocks_and_records_last_an_hour_whatever_their_times`; open: `known_issue_a_cut_retry_of_what_e3ae1b8_stored_long_ago_is_doubled`

## How it showed
e3ae1b8 stored 20 spans. After the upgrade 10 of them came again, which made 30 rows.

## Cause
[Ids were redefined](../../record-ids.md). Of the old ones, only those of whole requests were still looked up, and the first new leader deleted the rest.

## Fix
The leader keeps the old ids of blocks and records, in segments of their own, for an hour of uptime from when each segment was written. That is as long as e3ae1b8 kept those of blocks, and longer than it kept those of records.
While it has any, its heartbeat says so, and ingesters work out the old ids too and ask about them. A match counts by today's rule, so one that chance could explain is reported as rejected. The commit then stores the new ids of those rows.

## Cost
For about an hour after that upgrade, a batch asks about twice as many ids, and the ingester holds 48 more bytes a record. The heartbeat has one more field.

## Still open
What e3ae1b8 would itself have doubled is still doubled: a cut retry of records that it had stored over five minutes before, or at a rate at which it gave them no ids. A store that 62a37f9 has led has lost the old ids already.

For logs without a uid no fix is possible. A piece is known by its neighbours, and a data file does not keep the order in which its rows were sent, or their blocks.
For spans and uids the ids could be made from the data files, as `stratum recover` does when ids are lost. That would read the whole store before the first write after an upgrade, and was not built.
Let senders' queues drain before that upgrade.

## Review
A second engineer had e3ae1b8 store 3,000 spans and logs, with uids, keys or neither, and killed it. They came again to this build, cut in two unless they had a key, before and after a restart. Each was stored once.

## How it ended
The old ids are no longer asked about, so any retry of what that release stored is doubled. Senders are drained before its nodes are stopped. The tests of the look-ups are gone.
