# TW11: A backlog that the bucket will not delete is sent for ever, and blocks the others

- **State:** fixed
- **Test:** `tests::delivery::a_backlog_that_the_bucket_does_not_give_or_delete_holds_up_no_other`
- **Caused by a fix:** [the backlogs in the bucket](../N-a-dead-receiver-blocks-the-others.md)

## How it showed
Independent testing put a hold on the first of 128 backlogs. The webhook got its alerts every 5 s, and none of the others. No `delivery_error` showed.

## Cause
Delivery always began with the first, and a failed delete counted as a failed send.

## Fix
One that cannot be read or deleted waits for a minute, and one that has been sent is then only deleted. A refusal that concerns no alert in the state shows on each of the shard's rules that has a history.

## Cost
Each new owner sends an undeletable backlog once more.

## Checks
The test fails on 9b607ce3.
