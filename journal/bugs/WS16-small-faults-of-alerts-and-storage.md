# WS16: Small faults of Alerts and Storage

- **State:** partly fixed
- **Test:** `web/e2e/drafts.test.ts`: "after a conflict the other's rule can be loaded, and the error goes"; `web/e2e/omissions.test.ts`: "on a phone, the names of groups and of rules have room", "a preview that skips windows does not say never"

Found by independent testing.

| it showed | now |
|---|---|
| A purge's dialog named neither its search nor its range, and a double click made two | Fixed with [WS1](WS1-a-purge-removes-more-than-its-dry-run.md) |
| A description lost its line breaks | Its field has several lines |
| On a phone, rules' names wrapped at each letter | The row wraps |
| A preview said "Never" of a rule that had fired | A long preview judges only some of the windows. It now says so in place of "Never", but can still miss a firing |
| A failing webhook is not shown | **Open**, as `web/e2e/receivers.test.ts` shows. Only the node that evaluates a rule knows of it, and `/api/v1/alerts` has no field for it. An alert's stored receipts could give one |

The assertions of the fixed ones pass, but were not seen to fail before the fix.
