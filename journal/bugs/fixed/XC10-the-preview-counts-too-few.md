# XC10: The preview counts fewer records than a shorter retention hides

- **State:** fixed
- **Test:** `only_a_retention_that_is_not_the_longest_ends_on_a_whole_minute` in `stratum-model`

Found by independent testing. It missed up to a minute's records.

**Cause.** It rounded every cutoff down to a minute, as rules do. The longest retention is the store's own, and is not rounded.

**Fix.** `RetentionPolicy::cutoff` says which is which, and the manual does too. To round the store's own would let a second of jitter in the bucket's clock bring a minute of rows back.
