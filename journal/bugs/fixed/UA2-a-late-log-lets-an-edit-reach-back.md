# UA2: After a long outage, another service's late log has an edited rule page for an old burst

- **State:** fixed
- **Test:** `tests::edits::another_services_late_log_pages_for_no_old_burst_after_an_edit`
- **Caused by a fix:** that of TQ8, beyond an hour before the edit

## How it showed
Independent testing lowered a limit, sent one log of another service for a minute three hours earlier, and stopped the query node for longer than snapshots last. The rule paged for a burst of that minute. For an hourly rule a kill is enough, since its state is not written between windows, and so has an old snapshot.

## Cause
[The census](TQ8-an-outage-has-an-edited-rule-judge-old-windows.md) counts all of the tenant's rows, and is not renewed for late ones that have been judged. Any such row has its step judged again. An edit just before the outage has all windows since the previous edit judged again.

## What is left to try
No cure was built, for lack of time. The census could count only the rule's rows, and be renewed after late ones. Going back to the bound of an hour was turned down: it missed true late records, which is worse.

## Outcome
[An edit now closes the past](../../alerts-close-the-past.md). The test was an expected failure.
