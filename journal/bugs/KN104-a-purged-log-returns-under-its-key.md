# KN104: A purged log returns in a cut retry under its own key

- **State:** open
- **Test:** `known_issue_a_purged_log_returns_in_a_piece_without_an_identity_under_its_key`

Send a block of under 16 logs with times in milliseconds under an `Idempotency-Key`, purge one, and retry under that key in other cuts or in another order. The log is stored again, with a plain 200. Release 0.3 does the same.
Its row was delivered by the request and not by its block, so its tombstone matches neither hash of the retry, and nothing is sought by content under a key.

Seeking such a log by its content would end this. But the tombstone does not show its key, so an equal log under another key would be rejected too, and the manual promises that it is stored. A cure needs the key in the row.
The model of retries excuses exactly these rows from its fourth invariant.
