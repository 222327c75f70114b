# N: A leader acknowledges for 13 s after conditional PUTs have stopped

- **State:** fixed
- **Test:** `simulation::suspension::a_probe_of_the_conditions_that_had_no_answer_is_soon_sent_again`

## How it showed

`stratum-lab check --scenario accidents --seed 70112 --faults 40` broke `StopsWhenUnsafe` once, on a very busy machine: the bucket ignored conditions, the leader was paused,
and it acknowledged writes until 13.4 s after the fault began. No record was lost.

## Cause

Inferred from the times in the log: a probe that is under way when the leader is paused times out, and the next was sent a whole period of 5 s later.

## Fix

A probe that had no answer is sent again after half a second. That run has not been repeated since.

## Cost

While probes fail, as at a quota, the leader tries four small PUTs a second.

## Review

A second engineer read the change, and found no fault. The probe is repeated until it has an answer, and one that times out is never taken for a verdict. No further case was run.
