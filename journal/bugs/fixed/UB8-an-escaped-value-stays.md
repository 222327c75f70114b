# UB8: A purged name such as `José` stays in revisions that a client wrote with escapes

- **State:** fixed
- **Test:** `library::tests::a_purge_finds_its_value_however_that_is_escaped`

Independent testing saved the search `José` with Python's `json.dumps`, which writes `Jos\u00e9`. The replaced revision outlasted the purge of that name. So did `cus_123` after a tab.

**Cause.** A document is stored as the client's bytes, and the purge looked in those for one spelling.

**Fix.** It looks in the decoded strings and numbers. Keys no longer count.

The test was not run without the fix. The outside script failed before and holds now.
