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
See [record-ids.md](../../record-ids.md#what-it-costs).

## Review
A second engineer sent 9 million logs in 75 s to a node with 256 MiB. Every request got a 200, the count was exact, and the node peaked at 176 MiB. With times scattered over a day, on a node with 512 MiB, acks slowed from 0.2 s to over 2 s within 3 million logs,
since their ids lie in many pages.
