# KN104: A purged log returns in a cut retry under its own key

- **State:** open
- **Test:** none

Send a block of under 16 logs with times in milliseconds under an `Idempotency-Key`, purge one, and retry under that key in other cuts or in another order. The log is stored again, with a plain 200. Release 0.3 does the same.
Its row was delivered by the request and not by its block, so its tombstone matches neither hash of the retry, and nothing is sought by content under a key.
