# TQ4: A rule with `in_trace:` or `under:` misses its alert if the span comes late

- **State:** fixed
- **Test:** `tests::windows::a_late_span_has_the_windows_judged_again_whose_rows_it_can_make_match`

## How it showed
Independent testing stored a log and a child span on time, and their failed root span 20 s later, as any long request does. The rules' searches then found the rows, and no alert was sent.

## Cause
Only the windows were judged again that contain a late row of the rule's own signal. A relation reads spans, up to 15 minutes around the window.

## Fix
For such a rule, each new span has every window judged again whose search would look at it.

## Cost
While spans keep coming, such a rule's windows of the last 15 minutes are searched again in every pass: 30 of them with `every: 30s`. A pass is followed by a pause of three times its length, between 5 and 30 s, and a tenant runs three at once on a node.

## Checks
The outside script holds now. The test was not run without the fix.
