# N: A dead receiver fills the quota, and keeps new alerts from the others

- **State:** fixed
- **Test:** `tests::delivery::a_dead_receiver_keeps_no_alert_from_the_others_and_is_shown`
- **Caused by a fix:** 3aeed32a, the new state of alerts

## How it showed
A lead of independent testing. A second reader listed it as a narrowing of J148.

## Cause
Alerts that were over and unconfirmed counted in the quota of those that fire.

## Fix
Those that wait only for receivers that refuse are a backlog apart. It has what is free of the quota, and a quarter more. Beyond that the oldest are given up whose start the receiver never confirmed, and the rule fails until the receiver is back. Release 0.2 dropped those beyond 20,000 in silence.

## Cost
Up to a 64th more of `--memory` while a receiver is down, beside the ends of alerts whose starts it has.

## Checks
The test fails on e4404e80 and passes now.
