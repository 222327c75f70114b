# TV4: A purge of spans that matches nothing can erase a term that only narrows it

- **State:** fixed
- **Test:** `removal::purges::a_term_that_only_narrows_it_is_not_erased`, `tests::judging::a_purge_of_several_terms_takes_only_the_alerts_that_quote_them_all`

Found by independent testing of [TS1](TS1-a-narrowing-term-is-erased-uncounted.md)'s fix. One span had `user=alice`, and none had an `env`. `user:alice env:prod` over HTTP, for logs and then for spans, erased an alert for `env=prod` from the history, and emptied a revision.

**Cause.** Terms were counted only in the purge's signal, where `env:prod` had no record and so was the rarest.

**Fix.** Nothing is counted any more. [TS6](TS6-a-purge-reads-other-services-files.md) has the rule, and its cost.

The tests were not run without the fix. The script that first showed the bug now holds.
