# AL7: A node without receivers swallows alerts while the other restarts

- **State:** fixed
- **Test:** `tests::delivery::a_receiver_that_an_owner_lacked_or_that_was_misspelt_hears_all`

## How it showed
Independent testing of commit 040acfe7. An alert that began while the only node with a webhook was stopped was never sent.

## Cause
Changes were queued for the owner's own receivers, and other queues dropped.

## Fix
There are no queues. What is sent is the difference between the alerts and each receiver's receipts. A state remembers an absent receiver for an hour, or for a day while its owner has none.

## Cost
Alerts that have ended stay in the state for that long.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
