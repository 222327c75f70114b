# N: Rules that share a search run it once on each query node

- **State:** open
- **Test:** `tests::judging::known_issue_rules_that_share_a_search_run_it_on_each_node`
- **Caused by a fix:** 3aeed32a, the new state of alerts

A second reader listed it as a weakening of J151, which promised one search. Rules for single services read each service once in all, unless several have the same. Rules that differ only in their limits read the same rows on each node.

**Cause.** A rule's name now chooses its node, so that its state outlasts an edit.

**Not tried.** One node could run the search for the others. That needs a request between peers, and each asker must know the answer's snapshot, or it would miss late rows. Choosing the node by the search again would bring back the false ends after an edit.
