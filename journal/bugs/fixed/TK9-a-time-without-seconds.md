# TK9: A time of ISO 8601 without seconds is not read

- **State:** fixed
- **Test:** `inputs::tests::a_time_of_iso_8601_may_lack_its_seconds`

Found by independent testing. A document of `2027-01-08T16:24Z`, as Java prints a whole minute, was stored at its arrival.

**Fix.** The parser reads that form, with its `T`, on every input. No uid depends on it.

The script that showed it holds now. The test was not run without the fix.
