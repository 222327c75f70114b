# N: Retries are doubled once `ids/` and `id-copies/` have both been lost

- **State:** open
- **Test:** none in this repository. The set `recoveries` of [the checks from outside](../outside-checks.md#runs-on-3207f60) showed it once

## How it showed
In seed 61025 of the check from outside, on 3207f60, at a load average of about 100. `id-copies/` was deleted with the catalog, and the store was recovered. Three nodes ran just long enough for two counts and some 60 retries, none of which was doubled.
They were killed, `ids/` was deleted with the catalog, and the store was recovered again, with exit 0. Every record was there once. Of some 60 requests that were then sent again, 27 were stored twice.

Seven small cases lost the two folders in turn, 0 to 70 s apart, with and without recoveries. In each the leader had written the copies again in time, and nothing was doubled.

## Cause
Not proved. Presumably the nodes were killed before the leader had [copied every segment again](E09-ids-lost.md#fix), which it does on taking the lead. [The guarantees](../../docs/guarantees.md#acknowledged-means-durable-once) admit that retries are stored twice if both copies are lost.

## Still open
All of it: no fix has been tried. After losing either folder, let a leader run until `stratum_catalog_mended_id_segments_total` has stopped rising.
