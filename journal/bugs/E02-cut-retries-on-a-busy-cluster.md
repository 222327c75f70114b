# E02: Above 125,000 records a second, spans that come again in other pieces are doubled

- **State:** fixed
- **Test:** `identities::a_cut_retry_is_known_on_a_busy_cluster`

## How it showed
After 14 million logs within a minute, 100 spans that were sent whole and then in two pieces made 200 rows.

## Cause
The leader turned off the ids of single records above that rate, to save its own work.

## Fix
The switch is gone, with its gauge and its field of the heartbeat. Ids no longer depend on the load. To keep the leader within its memory, it refuses commits while a quarter of its share for ids waits to be archived,
and no segment or merge is larger than that share allows. The archiver then has its manifest written at once: at first it waited for a commit, which was waiting for it.

## Cost
See [record-ids.md](../record-ids.md#what-it-costs).
