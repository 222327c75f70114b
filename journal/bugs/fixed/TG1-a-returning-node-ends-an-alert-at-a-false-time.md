# TG1: A returning node ends an alert again, at a time when it still fired

- **State:** fixed
- **Test:** `tests::faults::an_owner_that_resumes_repeats_nothing_to_a_webhook`, `tests::simulation`
- **Caused by a fix:** 3aeed32a, the new state of alerts

## How it showed
A judged record of clients under faults (seed 9101) found it. A rule's owner is paused while an alert fires. Another node takes over and ends the alert. When the first resumes, the webhook gets a second `resolved`, whose `endsAt` equals its `startsAt`. It broke 4 of 4 runs, and 040acfe7 held 2 of 2.

## Cause
A merge ended what only the copy that is behind has at that copy's last window, in which it still fired. A failure that is withdrawn, as that of `saved/alerts` is, ended at a window too, and it has none.

## Fix
The end is the first later window in which the other copy has found the group healthy (`RuleState::end_of`). A failure ends at the present. The second end is mostly [no longer sent](N-rival-owners-repeat-finished-alerts.md).

[The stricter simulation](../../alerts-by-name.md#comparing-every-time-and-value) found three more false ends, which are fixed too:

- A copy with a newer revision won though the other had judged later windows, and ended what fired in those. It now takes those alerts over.
- A copy that had never seen a group's rows ended the other's alert for its silence.
- A replay of late windows stopped while its alert fired, and made up an end. It now goes on to the true one.

## Checks
Both tests fail on e4404e80 and pass now.
