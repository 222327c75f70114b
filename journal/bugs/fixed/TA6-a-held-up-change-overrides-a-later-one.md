# TA6: A change of the retention that got a 503 overrides a later, confirmed one

- **State:** fixed
- **Test:** `catalog::tests::purges::a_change_of_the_retention_that_was_held_up_does_not_override_a_later_one`

Independent testing held a node's link while it sent `1h`. After the 503 the operator set `30d` at the leader. The link came back, and the records expired.

**Cause.** The leader applied a change whenever it arrived within the commit window.

**Fix.** The head keeps the version in which the retention was last set, even to what it was, and a change that was named before that is refused. A sender that is still waiting tries once more.

The test was not run without the fix. The outside script failed before and holds now.
