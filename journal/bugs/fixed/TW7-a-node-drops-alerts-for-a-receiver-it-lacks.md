# TW7: A node that lacks a receiver drops its alerts in silence if they fill half the quota

- **State:** fixed
- **Test:** `tests::delivery::a_node_that_lacks_a_receiver_keeps_however_many_alerts_for_it`
- **Caused by a fix:** 3aeed32a, the new state of alerts

## How it showed
Independent testing had a node without one of two webhooks own a rule for 20 s, while 20,000 alerts waited for that one. It never heard them.

## Cause
They counted in the quota of live alerts, and a node whose quota was half full forgot absent receivers at once.

## Fix
That exception is gone. A receiver that a node lacks counts as one that refuses: its alerts are a backlog, move into the bucket, and fail their rule if they have to be given up.

## Cost
A receiver that is removed for good can leave backlogs from its last hour.

## Checks
The test fails on 9b607ce3.
