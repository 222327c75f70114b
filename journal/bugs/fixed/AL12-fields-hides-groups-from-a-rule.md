# AL12: A rule with `fields` judges only the smallest group

- **State:** fixed
- **Test:** `alerts::silence_and_hidden_groups_are_judged_whatever_the_steps`

## How it showed
Independent testing of commit 040acfe7. `stats count() by service, pod | fields service, count` stayed `ok` above its limit.

## Cause
A rule read the table that people see. Rows whose shown keys were equal replaced each other in a map, and the last is the smallest.

## Fix
Rules get an answer of their own (`api::search::for_rules`), which has every key of the scan. `fields` only chooses the measure.

Refusing such rules was turned down: stored ones would have stopped, and what they mean is plain.

## Cost
Such a rule's alerts gain the hidden labels.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
