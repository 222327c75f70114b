# PG7: A retention rule with `in_trace:` expires every record

- **State:** fixed
- **Test:** `removal::tests::only_terms_that_say_something_may_remove_records`, `removal::rules::a_tenant_has_rules_of_its_own_and_mistakes_change_nothing`

Independent testing set `-in_trace:(status:error)=1h`, to keep only failed traces for long. It expired those too.

**Cause.** Until a relation is resolved, a search's predicate has a constant in its place. Purges and rules each had a list of what to refuse, and only the purge's named relations and mistyped lists.
Neither named `""`, `*:""` or `| fields body`, each of which matched every record.

**Fix.** Both call `Search::for_removal`, which lists what is *allowed*: terms, `parse` and `where`. A later step or kind of term is refused until someone adds it. So is a term that is empty or matches any text, as `"$ID"` or `/$A|$B/` does with an unset variable.

**Stored rules.** A new leader's first version deletes any rule with a relation that is shorter than the default. That is an ordinary change, so what the rule hid comes back, and rules behind it get a grace period. What it had dropped stays dropped.
To skip such a rule when reading was turned down: floors are read through their policy, so its rows would have fallen under another class's floor and gone at once. A longer one only keeps records, so it stays until someone changes the rules.

The end-to-end test fails on 0.2.0. The outside script failed before and holds now. A store of 0.2.0 with such a rule was seen to lose it, and to show its records again.
