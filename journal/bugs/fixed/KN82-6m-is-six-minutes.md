# KN82: A retention of `6m` is six minutes to the API and to `serve`

- **State:** fixed
- **Test:** `removal::tests::a_lone_m_is_refused_and_never_written`

It was a known issue, and independent testing showed the loss: someone who meant months hid every record, and lost them after the grace.

**Cause.** The check was in `stratum retention` alone, and there were three readers of a retention.

**Fix.** `parse_retention` is the reader for all. Answers used to write six minutes as `6m`, which could then not have been sent back, so `format_retention` writes `6min`. It also writes `90days` in place of months and odd seconds.

The unit test needs the new code, so it was not seen to fail. The outside script failed before and holds now.
