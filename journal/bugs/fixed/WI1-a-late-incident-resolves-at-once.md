# WI1: An incident whose records steadily come late is resolved at once

- **State:** fixed
- **Test:** `tests::lateness::an_incident_whose_records_steadily_come_late_fires_for_as_long_as_it_lasts`, its neighbours, and `tests::simulation::so_they_do_while_lines_steadily_come_late`

## How it showed
Independent testing of commit 2d182926. Requests hung for 30 s and failed, so their spans were always late for a window of 10 s. The rule sent `firing` and `resolved` in one second, and then said `ok` through 490 failures.

## Cause
A replay ended its alert at the first window whose records had yet to come. Each later replay only prolonged that alert, and so was sent to nobody.

## Fix
The end of a group's latest late alert is held until nothing has prolonged it for `every` plus 30 s. A breach a whole window after an end that was sent fires anew. See [the decision](../../alerts-late-records-correct.md).

## Cost
The end of a late alert is sent `every` plus 30 s later, with its true date. Late records that prolong a resolved alert by a window now page. A node of the last release that takes the rule over sends a held end at once.

## Checks
The test failed before the fix. The outside script was reported broken on 2d182926, and was seen to hold afterwards.
