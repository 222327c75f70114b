# XD1: An edit of `by` pages for the replaced pods of healthy services

- **State:** fixed
- **Test:** `tests::edits::a_regrouping_pages_for_no_replaced_host_of_a_healthy_service`

## How it showed
Independent testing. The fix of [WI3](WI3-regrouping-forgets-a-dead-service.md) caused it. One service was dead, and a healthy one had replaced its pods since. An edit from `by service` to `by pod` paged for those pods too.

## Cause
The heirs of a silent group were all groups of its last window that agreed on the labels which both revisions have. If they have none in common, that is every group.

## Fix
If the edit drops one of a silent group's labels, the search for its heirs is filtered by the group's own values. A label's name may be an alias, or have `_` for a dot, so a rule's state now stores the name of the field behind each label. The last release drops those names when it writes a state, and the next evaluation restores them. They thus need no feature level.

## Cost
One search for every 64 silent groups that were last seen in one window, where there was one for all. [Some groups cannot be filtered for](../N-what-a-rule-for-silence-cannot-tell.md), and still get too many heirs.

## Checks
The test failed before the fix, and the outside script holds after it.
