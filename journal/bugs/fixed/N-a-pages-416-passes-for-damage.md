# N: A gateway's 416 passes for a table that was cut short

- **State:** fixed
- **Found by:** a tester of the fix of [a gateway's pages](N-a-gateways-page-acknowledges-a-put.md), on real processes with nginx
- **Test:** `a_range_is_beyond_an_objects_end_only_if_the_bucket_says_so`, which fails without the fix

## How it showed
The bucket gave 503 for the catalog's tables, and nginx showed a static page in their place. After about a minute a starting node called `catalog/` damaged, asked for `stratum recover`, and exited.

## Cause
nginx answers a range beyond the end of its page with a 416, and any 416 was a sign of damage.

## Fix
A 416 without the bucket's `<Code>` counts only if a HEAD shows that the object ends before the range (`store/src/authenticity.rs`).
