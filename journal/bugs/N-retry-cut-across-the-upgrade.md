# N: A retry that is cut or regrouped across the upgrade from e3ae1b8 is doubled

- **State:** open
- **Test:** `known_issue_a_retry_that_is_cut_across_the_upgrade_is_doubled`

## How it showed
e3ae1b8 stored 20 spans. After the upgrade 10 of them came again, which made 30 rows.

## Cause
[Ids were redefined](../record-ids.md). Of the old ones, only those of whole requests are still looked up.

## Fix
Not attempted yet. The plan: the leader keeps the old ids of blocks and records for their hour and says so in its heartbeat, and ingesters look those up too for as long as it does.

## Cost
None.

## Still open
What e3ae1b8 stored is stored again if it is retried after the upgrade in another grouping; an unchanged request is known. Let the queues of Collectors that batch run empty before you upgrade.
