# XD5: An edit of the condition cuts a late alert in two

- **State:** open
- **Test:** `tests::lateness::known_issue_an_edit_of_the_condition_cuts_a_late_alert_in_two`

## How it showed
Independent testing. The records of an incident steadily came 25 s late, and `above` was raised from 2 to 3. The alert was resolved at once, and a new one fired some 15 s later. It is a gap in the fix of [WI1](fixed/WI1-a-late-incident-resolves-at-once.md): commit 2d182926 resolved such an alert even without an edit.

## Cause
`close_past` releases every held end, before the new condition has evaluated anything.

## What was tried
Nothing was built. Keeping the end held is not enough: the edit closes the windows between that end and the newest, so no later alert could reach it. A cure must let those windows prolong an alert, though they may not begin one.
