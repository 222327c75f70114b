# TS6: A purge of several terms reads other services' files, and a lost one stops it

- **State:** fixed
- **Test:** `accidents::purges::a_lost_file_of_another_service_stops_no_purge`, `removal::tests::a_text_gives_a_search_away_by_every_term_or_by_an_id`
- **Caused by a fix:** that of TO2

Independent testing lost a file that had only logs of `batch`. The dry run of `service:web user:alice env:prod` passed, and the purge got a 503. With no fault, such a purge with a regex read the bodies of all other services, 103 MB for one log.

**Cause.** To tell its secret from the terms that only narrow it, a purge [counted the records of each term](TO2-a-narrower-purge-erases-more-history.md), over the whole tenant. Any error of those searches failed the purge.

**What failed.** To count again without a lost file left the cost, and the timeouts of a large store. To count only within the service would erase `env:prod` from the documents of all services. Each mend of the counts left another case in which the wrong term was the rarest: [TS1](TS1-a-narrowing-term-is-erased-uncounted.md), and then [TV4](TV4-a-purge-that-matches-nothing-erases-a-narrowing-term.md).

**Fix.** The counts are gone, and a purge no longer guesses which term is the secret. A revision or an alert goes if it quotes *every* term of the search (`Search::secrets_in`). An id or an email address is enough alone, since that is what most purges are for. An id was what searches take for one, which caused [UB1](UB1-a-card-number-with-spaces-stays.md) and [UB2](UB2-a-hosts-name-passes-for-an-id.md).
So what is erased follows from the search and the text, whatever the records, the range and the signal.

**Cost.** This gives up part of [CV22](CV22-a-purged-value-stays-in-old-revisions.md)'s fix. `user:alice env:prod` no longer empties a revision that has only `alice`, where the counts mostly did. A purge of `alice` alone does. A text that is kept can still be erased, and one that is erased cannot be brought back.
An id that only narrows a purge, such as a pod's, is erased too.

Two tests expected the rarest term to go. `a_term_that_only_narrows_it_is_not_erased` replaced both, until UB2 brought their cases back.

The new tests were not run without the fix. The scripts that showed TO2, TP3, TS1, TS6 and TV4 all hold.
