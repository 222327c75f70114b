# KN35: A retry of what a release of format 3 stored is doubled

- **State:** [a stated limit](../../docs/upgrading.md#data-from-earlier-releases)
- **Test:** `operation::samples::a_retry_of_what_format_3_stored_is_stored_again`

[The journal](../feature-level.md#what-was-deleted) has it as a cost. Format 3 is from before release 0.1.

**Cause.** It gave records other ids, and the code that worked those out was deleted.

**No fix was built.** To hash every record a second time would serve only programs that were never released.
Rows could answer instead, if such a store's ids counted as lost. But the segments of those ids have no times and are deleted after an hour, so the first leader would have to note the store's newest row. That would not help a request with a key, which its rows do not show.
