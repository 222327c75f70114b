# UA5: A purge of any span hides the `below` alerts of a rule with a relation

- **State:** fixed
- **Test:** `tests::windows::a_purge_of_other_spans_hides_no_dip_from_a_relation`
- **Caused by a fix:** that of TW8

## How it showed
Independent testing purged one span of a service that a rule could not read. Late spans then took later windows under its limit, and nothing was sent. After a kill, a dip was reported only as a failure of the rule.

## Cause
Every purge of spans counted as a loss for all windows within 15 minutes of those spans. Such a window trips only `above`.

## Fix
That part of TW8's fix is undone. Narrowing it by the rule's services and the purge's time was turned down: a purge of an unrelated trace would still hide alerts.

## Cost
A purge of spans can again trip a relation's `below`, as [TW8](../TW8-a-relation-has-a-purge-or-an-edit-page-for-the-past.md) says. A missed alert is worse than a false one.

## Checks
The test fails without the fix. The outside script passes with it.
