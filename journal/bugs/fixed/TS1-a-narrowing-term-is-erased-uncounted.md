# TS1: A term that only narrows a purge is erased where nothing matches, or beside a term without a value

- **State:** fixed
- **Test:** `removal::purges::a_term_that_only_narrows_it_is_not_erased`

Independent testing purged `user:alice env:prod` from logs and then from spans, and `password:* env:prod` and `service:web env:prod` from logs. Each time, an alert for `env=prod` left the history, and a revision with `env:prod` was emptied. [TO2](TO2-a-narrower-purge-erases-more-history.md)'s fix was incomplete.

**Cause.** No span matched either term, and all terms that tie were erased. And a term without a value was not counted, so `env:prod` seemed to stand alone.

**Fix.** Every term is counted. If the rarest has no value, nothing is erased. Terms that tie in the purge's range are compared again in all the tenant's logs and spans.
To erase nothing where a purge finds no record was turned down: the manual says to send a purge again, and that must erase what the first would have.

**Cost.** A further search for each term without a value, and after a tie two searches of all time for each term that ties.
A value is now kept in documents if it is commoner than the service or level beside it: `service:web alice`, where other services have more of `alice` than `web` has of anything else. A purge of the value alone erases it.

Terms that occur only together in the whole tenant, or nowhere, are still all erased.

The test fails without the fix. The script that first showed the bug now holds.

**Since then** the counts have given way to [TS6](TS6-a-purge-reads-other-services-files.md)'s rule.
