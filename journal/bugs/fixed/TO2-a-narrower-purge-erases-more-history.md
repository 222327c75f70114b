# TO2: A purge that is narrowed by a term erases unrelated rules' histories

- **State:** fixed, with [UB2](UB2-a-hosts-name-passes-for-an-id.md)
- **Test:** `tests::judging::a_purge_spares_what_a_rule_still_says_and_the_groups_of_other_services`, `removal::purges::a_term_that_only_narrows_it_is_not_erased`
- **Caused by a fix:** eb217962, for CV22

## How it showed
Independent testing purged `service:web user:alice env:prod`. Rules for `shop` lost their histories, because a label, a description or a host's name had the word `prod`.

## Cause
An alert was erased if any of its texts quoted any value of the search, wherever that text came from.

## Fix
A label, a description or a search that the rule still has is no reason to erase. Nor is a group, if the purge names one service that the rule does not read, and the alert's link shows that the rule's search has not changed since. A rule that is deleted or cannot be read spares nothing.

The search does not tell which term is the secret. At first the purge counted each term's records, and erased the rarest. That caused [TS6](TS6-a-purge-reads-other-services-files.md), whose rule has replaced it: a text must quote every term, or an id.

To erase only a term that leaves no record was turned down. Someone who purges a card number in `env:prod` and at once in `env:dev` would have erased it with neither.

## Cost
A purge lists its tenant's rules.

## Checks
The outside script failed before and holds now. The test was not run without the fix.

The second test was seen to fail without its fix.
