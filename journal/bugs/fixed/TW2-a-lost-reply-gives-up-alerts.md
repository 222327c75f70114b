# TW2: One lost reply to the write of a backlog has alerts given up

- **State:** fixed
- **Test:** `tests::delivery::both_a_sound_and_a_dead_receiver_hear_all_whatever_befalls_one_write_of_a_backlog`
- **Caused by a fix:** [the backlogs in the bucket](../N-a-dead-receiver-blocks-the-others.md)

## How it showed
Independent testing dropped the reply to one `PUT` of a backlog. The webhook never heard 1,389 of 48,000 alerts.

## Cause
The client's next try met its own object, which passed for a failure. And alerts were moved only once they no longer fitted, so any one failure had the oldest given up.

## Fix
An object that is there counts as written, and so do those before a failed one. Alerts are moved when they fill half of their room, which leaves the other half for further tries.

## Cost
Backlogs begin at half as many alerts.

## Checks
The test fails on 9b607ce3.
