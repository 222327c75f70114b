# N: After a recovery, a retry with its nested keys in another order is doubled

- **State:** fixed
- **Found by:** a tester of 08b98cda
- **Test:** `accidents::resending::a_row_is_known_whatever_the_order_of_its_nested_keys`. It was seen to fail with the server of 08b98cda.

## How it showed
Logs with a map for a body were [known by their rows](../N-forgotten-ids-double-retries.md). They came again with that map's keys in another order, and there were 40 for 20.

## Cause
A row's id was a hash of its stored texts, which keep the order of nested keys.

## Fix
If a row has a map within it, its values are restored and hashed with sorted keys (`format/src/rows/likeness.rs`).

## Cost
Such a row takes longer to hash, in a recovery that forgets ids and in later requests of those times.

## Review
A second engineer resent random nested values after recoveries that had lost their ids, and none was lost or doubled. The hash of such a row has changed, so by reading, a store that 08b98cda recovered in that way doubles their retries. No earlier build has such ids.
