# N: A slow leader does not hand over if it lost the bucket in the last five minutes

- **State:** fixed
- **Found by:** `stratum-lab check --scenario sickness`, seed 74050, on 6fbf685
- **Test:** `simulation::sickness::resignations::a_leader_that_had_lost_the_bucket_still_hands_over_when_it_is_slow`, which fails without the fix

## How it showed
The leader's link to the bucket became slow. It kept the lead throughout, and nothing was acknowledged for 17.5 s. Nothing was lost.

## Cause
A node hands over at most once in five minutes, so that load cannot send the lead round in circles. Three minutes earlier this one had lost the bucket altogether.
A standby had taken the lease, which the node could not know, and so it resigned too. That was counted as its one handover.

## Fix
A resignation does not count if the bucket is not answering the node, since it then loses the lease in any case.

## Cost
The lead can move more often if a leader's probes fail while its lease is still renewed, and that fault follows the lead: 10 times in 100 s, where it had moved twice. Nothing was lost or doubled.
A silent or a slow link moves it no more often than before.

## Review
A second engineer found that cost. Seed 74050 passed on 380c65e, and met the case again: the lead moved after 7.2 s.
