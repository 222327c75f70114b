# WD2: `stratum upgrade` lets a purged Loki entry return under its key

- **State:** fixed
- **Test:** `accidents::readings`, end to end

Found by independent testing. An entry that was pushed under an `Idempotency-Key` at level 2, and purged, stayed out of a cut retry until `stratum upgrade`. Then the same retry stored it again.

**Cause.** From level 3 an entry's row has `stratum.pushed_keys`. `former_content` took that off for the content of a tombstone, but a keyed log is compared by its fingerprint.

**Fix.** `former_content` is deleted. The rule of [WD1](WD1-a-purged-log-returns-if-it-is-parsed-otherwise.md) needs no knowledge of what changed, and costs what it says.
