# WI3: An edit of `by` resolves a dead service's alert for good

- **State:** fixed
- **Test:** `tests::edits::a_dead_service_fires_at_once_under_its_new_labels_when_its_rule_is_regrouped`; `tests::field_simulation`

## How it showed
Independent testing of commit 2d182926. While a service was dead, adding `host` to `by`, dropping it, or widening the rule to all services resolved the alert. The rule then said `ok`.

## Cause
The old labels were looked up among the new groups, and a miss was taken for an exclusion.

## Fix
The new search is run on the window of the group's last rows. The groups there that agree on the shared labels inherit its silence and its wait. If the rows have expired, the group keeps the labels that remain. Each series stores the start of that window: the simulation showed that the rule's `window` cannot stand in for it, since an earlier edit may have shortened that.

## Cost
A regrouping runs one search for each window in which some group was last seen, before the rule's next evaluation. A group is still forgotten if its rows have expired and none of its labels remains.

## Checks
The test failed before the fix. The outside script was reported broken on 2d182926, and was seen to hold afterwards.
