# AL19: A webhook that is down loses all but 20,000 notifications

- **State:** fixed
- **Test:** `tests::delivery::a_webhook_that_was_down_hears_every_one_of_many_firings`

## How it showed
Independent testing of commit 040acfe7. It later got 8,000 of 12,000 firings, and no failure was raised.

## Cause
The queue dropped its oldest entries in silence.

## Fix
Undelivered alerts count towards the tenant's quota, and nothing else bounds them. A rule that finds no room says so.

## Cost
A receiver that stays down can fill the quota, and so keep new alerts from the others, which hear `StratumRuleFailed`.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
