# TW14: If sending takes over 2 s, Alertmanager holds finished alerts too briefly to page

- **State:** fixed
- **Test:** `tests::delivery::a_slow_alertmanager_holds_each_of_many_finished_alerts_for_a_minute`

## How it showed
Independent testing let 3,000 alerts fire and end while Alertmanager was away. It came back with 0.7 s for a request. Half of them were ended before `group_wait`, and paged nobody.

## Cause
An alert gets its minute if it is over within 2 s of being sent. That was looked at only after the whole list had been sent.

## Fix
An end that is found after a send, a pause or a takeover counts from when that began.

## Cost
An alert that is brief and ends just then can last the minute too.

## Checks
The test fails on 9b607ce3.
