# W19: A crafted query changes another tenant's count

- **State:** fixed
- **Test:** `tests::collisions::a_crafted_request_does_not_leave_its_count_in_the_cache_for_another` in `stratum-query`, `remote_tasks::tests::requests_with_one_unkeyed_hash_do_not_share_a_scan` in `stratum-cluster`

## How it showed
While one tenant repeated a crafted query, another's count was 1,334 for 2,000. Within a tenant, one crafted query left its count in the cache for a colleague's.

## Cause
Peers shared a compiled scan, and nodes cached partial aggregates, under the XXH3 of the request. XXH3 has no key, and its collisions can be computed.

## Fix
Every hash that stands for an identity on the query side is now a `model::Digest`: BLAKE3 under a random key of the process. Those are the keys of cached aggregates,
tiles, phrases and patterns, of a peer's scans, of the cache of bytes, and of the people who take turns. A tile's key has its objects' whole names, with their tenant.
A join's bloom filter is named by the node that made it, under that node's key.

Unkeyed hashes remain where a collision cannot change a count: the keys of indexes and bloom filters, the choice of a peer or a sample, and the proposing of patterns.

## Cost
BLAKE3 in place of XXH3, once for each morsel, tile and read. A join's filter has a new variant on the wire.

## Review
A second engineer went through the uses of unkeyed hashes in all crates. On the query side none stands for an identity.
