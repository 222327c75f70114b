# E11: Two different records can share an id

- **State:** fixed
- **Test:** `identities::records_whose_quick_hashes_collide_are_both_stored`

## How it showed
Two logs with crafted trace ids, and two without times whose uids had collided by chance, each got a plain 200 for one row.

## Cause
Every id came from an unkeyed xxh3 of 64 bits. Encrypting that afterwards could not undo a collision.

## Fix
An id is 128 bits of BLAKE3, keyed by the tenant, the signal and the idempotency key. It needs no secret, which a recovery could lose. The old id of a request is still looked up, but never stored, so a retry of what e3ae1b8 stored is known.

## Cost
See [record-ids.md](../../record-ids.md#what-it-costs). docs/guide.md says what to do when upgrading.

## Review
A second engineer had e3ae1b8 store requests with keys, uids, spans and observed times, and sent them again after the upgrade and after a recovery. Each was known, whether or not its id had been archived. [A cut retry is not](N-retry-cut-across-the-upgrade.md).
