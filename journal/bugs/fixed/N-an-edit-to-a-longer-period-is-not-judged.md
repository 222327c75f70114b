# N: A rule that is edited to `every: 1d` is not judged until the next day

- **State:** fixed
- **Test:** `tests::edits::a_rule_that_is_made_less_frequent_is_judged_at_once`
- **Caused by a fix:** 3aeed32a, the new state of alerts

A lead of independent testing. A firing rule went on firing for up to a day, though the same edit had raised its limit.

**Cause.** After an edit the last window was judged again only if it ended at a multiple of the new `every`.

**Fix.** It is judged again wherever it ends. The last window of the new schedule would not do: it may be a day old, and would end an alert whose cause goes on.

The test fails on e4404e80 and passes now.
