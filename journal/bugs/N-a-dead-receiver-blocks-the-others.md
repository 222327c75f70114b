# N: A dead receiver fills the quota, and keeps new alerts from the others

- **State:** fixed. Queues are finite, and the rule reports what it gives up
- **Test:** `tests::delivery::a_dead_receiver_keeps_no_alert_from_the_others_and_is_shown`, and beside it `a_receiver_hears_every_alert_however_large_its_backlog_grew`, `both_a_sound_and_a_dead_receiver_hear_all_whatever_befalls_one_write_of_a_backlog` and `a_rule_fails_if_a_full_bucket_refuses_its_backlog_and_the_sound_receiver_hears_all`
- **Caused by a fix:** 3aeed32a, the new state of alerts

## How it showed
A lead of independent testing. A second reader listed it as a narrowing of J148.

## Cause
Alerts that were over and unconfirmed counted in the quota of those that fire.

## Fix
Those that wait only for receivers that refuse are a backlog apart. It has what is free of the quota, and a quarter more. At first the oldest were then given up, which weakened J150: a notification is sent until it is confirmed. Release 0.2 dropped those beyond 20,000 in silence.

They are now moved into objects of their own, a hundred at a time, and sent from there when the receiver is back (`spill.rs`). Taking them back into the state was turned down: a merge with any older copy would count them as delivered.

They are still given up, and the rule fails, if the bucket refuses them too, or the store is at level 1. Memory is then all that there is, and the only other choice is to keep new alerts from the sound receivers. `known_issue_a_dead_receiver_misses_what_neither_memory_nor_the_bucket_takes` shows it.

## Cost
Up to a 64th more of `--memory` while a receiver is down, beside the ends of alerts whose starts it has. The objects of a receiver that never comes back stay, and are in every backup. Alertmanager holds each of those alerts for a minute, and not for its true length.

## Checks
The first test fails on e4404e80 and passes now. It runs at level 1, where its assertions still hold. The second was not run without the fix. The last two show the same at level 2.
On a node of 512 MiB, a webhook that had refused 45,000 alerts heard them all after a kill. A first version moved the whole backlog in one go, in quadratic time, and that kill repeated 30,000.

## Outcome
`a_dead_receiver_is_told_how_many_alerts_neither_memory_nor_the_bucket_took` replaces the expected failure, and asserts that the count in the failure is exact. No store stays at level 1 any more, and `StratumNotificationsFailing` fires long before.
