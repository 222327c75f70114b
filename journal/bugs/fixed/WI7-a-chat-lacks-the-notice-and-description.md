# WI7: A chat hears "resolved" of a group that is still dead, and no description

- **State:** fixed
- **Test:** `tests::evaluation::a_chat_is_told_the_description_and_that_a_group_has_not_come_back`

## How it showed
Independent testing of commit 2d182926. The webhook's `text` for a forgotten group was that of a group that had come back. No `text` had the rule's description.

## Cause
It left out the summary of every end, and every description.

## Fix
An end that is not a plain recovery has its summary, and a start has its description. Both are escaped as labels are.

## Cost
A line is up to 500 characters longer.

## Checks
The test failed before the fix. The outside script was reported broken on 2d182926, and was seen to hold afterwards.
