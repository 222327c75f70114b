# UB3: A purge erases the alerts of the group that its negated term spares

- **State:** fixed
- **Test:** `tests::judging::a_purge_takes_no_alert_for_a_term_that_is_no_value`
- **Caused by a fix:** that of [TS6](TS6-a-purge-reads-other-services-files.md)

Independent testing purged `healthcheck -env:prod`. The alert of `prod` left the history of a rule that still said `healthcheck`. So did an alert of a level.

**Cause.** An alert's labels were tested for every word by which it quoted the search, levels and negated terms included.

**Fix.** `Search::secrets_in` gives only the values among those words.

The test was not run without the fix. The outside script failed before and holds now.
