# CV10: A rule on a misspelt field says `ok`

- **State:** partly fixed
- **Test:** `tests::judging::a_rule_that_has_no_value_to_judge_shows_that`

## How it showed
A reading of the manual against its promises. A rule whose measure never has a value looked like a healthy one.

## Cause
No value counts as no data, which fires only if the rule asks for that.

## Fix
The rule's state has `no_data`, and the web UI shows that in place of `ok`. A `below` that no count of the query can be under is refused, and fails if it is stored already.

Nobody is notified of a missing value: a field that only failures carry is absent whenever all is well. `tests::judging::known_issue_a_rule_whose_field_is_misspelt_tells_nobody` shows that. A store in which `exception.type` has not yet occurred gives a rule on it the same answers as a misspelt one, so no notification can be right for both. A warning at saving, if no recent row has the field, is left to do.

## Cost
None.

## Checks
The test passes. It was written with the fix, and was not run without it. There is no outside script.
