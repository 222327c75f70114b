# TG1: A returning node ends an alert again, at a time when it still fired

- **State:** open
- **Test:** none
- **Caused by a fix:** 3aeed32a, the new state of alerts

## How it showed
A judged record of clients under faults (seed 9101) found it. A rule's owner is paused while an alert fires. Another node takes over and ends the alert. When the first resumes, the webhook gets a second `resolved`, whose `endsAt` equals its `startsAt`. It broke 4 of 4 runs, and 040acfe7 held 2 of 2. By their pattern it is 122 of the record's 164 violations of J136 and J151.

## Cause
`RuleState::end_others` ends what only the copy that is behind has at `behind.evaluated`, which is a window in which that copy saw it firing. `self.past` has the true end.

## What is left to try
Take the end from `past_of(alert.group)`, and else from `self.evaluated`. The end must still be sent, since the other owner may have sent its start last. The simulation should assert the time of each end.

Beside it, `StratumRuleFailed` for `saved/alerts` ends at its start too: `withdraw` uses `evaluated`, which is 0 for it.

It was understood too late for a full run of CI on a cure, so none was built.
