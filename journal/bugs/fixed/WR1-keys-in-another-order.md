# WR1: A retry is doubled if the keys of a map come in another order

- **State:** fixed
- **Found by:** a tester of c796b1d, on real processes
- **Test:** `no_id_depends_on_the_order_of_keys_or_on_a_value_that_a_later_one_replaces`, `a_retry_of_what_was_stored_with_its_keys_unsorted_is_known_in_both_directions`. The first was seen to fail with the fix switched off.

## How it showed
A Collector parsed 200 JSON lines with `ParseJSON`, which goes through a Go map. The same request came again, and all 200 were stored twice, even with a uid or a key.

## Cause
The entries of attributes, resources and map values were hashed in the order in which they were sent.

## Fix
They are hashed by key, and of a repeated attribute only the value that is stored. Entity references and their keys are sorted too.

A log whose keys were not sorted now has other ids than c796b1d gave it. So the first new leader of an older store notes a time two days ahead. Logs before it, and those without a time, get their
*former* ids too (`dedup/src/identity/former.rs`). Those are looked up, and stored for the old nodes that still run. A new store has none.

## Cost
The keys of each map are sorted. In an upgraded or recovered store, logs from before that time are hashed twice and have up to twice the ids. The catalog's head and the heartbeat gain a field.

## Limits
What c796b1d stored is known only with its keys in the same order.

## Review
A second engineer upgraded three nodes of c796b1d one by one under load, on S3 and on a folder, with retries that were whole, cut or respelled. All of over 3,000 requests were stored once.
A recovery then [doubled one](N-a-recovery-doubles-a-retry-across-the-upgrade.md).
