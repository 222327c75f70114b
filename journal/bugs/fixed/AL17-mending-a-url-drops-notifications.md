# AL17: Mending a webhook's URL drops what was never delivered

- **State:** fixed
- **Test:** `tests::delivery::a_receiver_that_an_owner_lacked_or_that_was_misspelt_hears_all`

## How it showed
Independent testing of commit 040acfe7. After a restart with the right URL, an alert that still fired was never sent.

## Cause
Queues were kept by URL, and a new one began empty.

## Fix
As AL7: a new receiver has no receipts, so it is sent all that the state holds.

## Cost
None.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
