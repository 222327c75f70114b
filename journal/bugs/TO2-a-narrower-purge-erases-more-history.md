# TO2: A purge that is narrowed by a term erases unrelated rules' histories

- **State:** partly fixed
- **Test:** `tests::judging::a_purge_spares_what_a_rule_still_says_and_the_groups_of_other_services`
- **Caused by a fix:** eb217962, for CV22

## How it showed
Independent testing purged `service:web user:alice env:prod`. Rules for `shop` lost their histories, because a label, a description or a host's name had the word `prod`.

## Cause
An alert was erased if any of its texts quoted any value of the search, wherever that text came from.

## Fix
A label, a description or a search that the rule still has is no reason to erase. Nor is a group, if the purge names one service that the rule does not read, and the alert's link shows that the rule's search has not changed since. A rule that is deleted or cannot be read spares nothing.

## What is left
Nothing tells which term is the secret. So a group that quotes a narrowing term is still erased if its rule may read the purged service, or if the purge has a step or does not name exactly one service. The test's last two cases show the first. There is no `known_issue_` test, since the same request must erase that group if `prod` is the secret.

## Cost
A purge lists its tenant's rules.

## Checks
The outside script failed before and holds now. The test was not run without the fix.
