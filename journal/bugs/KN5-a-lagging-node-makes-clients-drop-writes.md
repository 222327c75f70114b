# KN5: A node whose keys lag makes clients drop valid writes

- **State:** partly fixed
- **Test:** `access::keys::an_export_is_told_to_retry_while_its_scope_is_on_its_way_or_a_peer_is_silent`

## How it showed
Independent testing found it. A key that had gained `write` on a peer got a 403. A new key got a 401 while that peer was paused.

## Cause
Only a 401 was checked against the peers, and a peer's silence was read as "no such key".

## Fix
A 403 is checked too, and a poll that any peer does not answer is doubt, and so a 503. Every key of a poll is remembered for 30 s, and not only the one that was asked about.

Still open: a key that has gained a *service* on a peer gets a 403 for that service's records, since peers tell only which keys may write. A key that only an unlisted peer has, as in a new leader's first second or beyond the 32 that are asked, still gets a 401.

## Cost
While a listed peer is silent, a write with a wrong key waits 5 s and gets a 503.

## Checks
The test failed before the fix and passes after it, and so does the outside script.
