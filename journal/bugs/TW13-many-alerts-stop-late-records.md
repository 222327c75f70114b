# TW13: After 20,000 alerts of a rule, late records of earlier windows are not judged

- **State:** a stated limit, which the rule reports
- **Test:** `tests::windows::late_records_from_before_a_rules_last_20_000_alerts_fail_it`
- **Caused by a fix:** that of CV1

## How it showed
Independent testing had 4,000 groups fire six times. A record that then came 34 s late raised nothing, and no failure said so.

## Cause
A rule remembers 20,000 firings, so as not to raise them again. Windows from before those were never judged again.

## Fix
They are. What had fired there is told by asking the snapshot before the late rows, as for [TW8](TW8-a-relation-has-a-purge-or-an-edit-page-for-the-past.md). If that can no longer be read, as after a long outage, the rule fails and names a window that it skipped.

## Cost
One more search for each such window. A late record that only prolongs a forgotten firing is sent as a new alert. Such a rule fails briefly after a long outage or a restore, where it used to say nothing.

## Checks
The test fails on 9b607ce3.

## Outcome
The search of an older snapshot went with [the redesign](../alerts-close-the-past.md). If a window from before the last 20,000 alerts has news, the rule now always fails and names it, and not only after a long outage.
