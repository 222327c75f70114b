# TG2: A start that is delivered late has a later window's value

- **State:** fixed
- **Test:** `tests::delivery::a_start_that_is_delivered_late_has_its_own_windows_value`, `tests::simulation`
- **Caused by a fix:** 3aeed32a, the new state of alerts

## How it showed
A judged record of clients under faults (seed 9101) found it. Windows have 500, 5 and 5 logs, and the webhook answers 503 for eight seconds. The `firing` that it then gets has the first window's `startsAt` and link, and says 5. 040acfe7 says 500.

## Cause
The start was made from the live alert, whose value and summary each window overwrites. 040acfe7 queued a copy.

## Fix
`Alert::update` keeps the first value and summary, and `Alert::start` sends those, to Alertmanager too. Renewals and ends have the latest. A start that 0.2 had queued keeps its value through the upgrade.

## Cost
About 70 bytes for each alert whose value changes.

## Checks
Both tests fail on e4404e80 and pass now.
