# CV10: A rule on a misspelt field says `ok`

- **State:** undecidable, and stated in the manual
- **Test:** `tests::evaluation::a_misspelt_field_is_no_data_and_pages_only_a_rule_that_asks_for_that`

## How it showed
A reading of the manual against its promises. A rule whose measure never has a value looked like a healthy one.

## Cause
No value counts as no data, which fires only if the rule asks for that.

## Fix
The rule's state has `no_data`, and the web UI shows that in place of `ok`. A `below` that no count of the query can be under is refused, and fails if it is stored already.

Nobody is notified of a missing value: a field that only failures carry is absent whenever all is well. `tests::judging::known_issue_a_rule_whose_field_is_misspelt_tells_nobody` shows that. A store in which `exception.type` has not yet occurred gives a rule on it the same answers as a misspelt one, so no notification can be right for both. Such a rule can fire, as soon as a record has the field, and release 0.2 promised that a missing field is no failure.

Failing only if a similar name exists was considered again, and not built. `retry_2` beside `retry_1` would then fail for as long as all is well, with no way to say that it is meant. Whoever expects rows says so with `no_data`.

## Cost
None.

## Checks
The test passes. It was written with the fix, and was not run without it. There is no outside script.

## Outcome
The expected failure now asserts what the manual says.
