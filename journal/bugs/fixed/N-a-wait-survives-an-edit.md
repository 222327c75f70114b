# N: A wait for `for` carries over to a condition that has not held

- **State:** fixed
- **Test:** `tests::edits::a_wait_goes_on_through_an_edit_only_as_far_as_the_new_condition_has_held`

## How it showed
A lead of independent testing of commit 2d182926. One service had waited 35 s of a rule's 40. The rule was edited to read another service, and paged for that after 2 s.

## Cause
An edit kept the start of every wait.

## Fix
The new condition is run on the windows of the wait, newest first, and the wait begins after the last healthy one. Forgetting the wait would be simpler, but would delay a true page at each edit.

## Cost
Such an edit runs up to `for` / `every` searches before the rule's next evaluation.

## Checks
The test failed before the fix.
