# KN48: One run of the checker missed 17 of 308 alerts

- **State:** closed; never reproduced
- **Test:** `faults::alerts_hold_at_the_full_rate_and_in_an_overload_with_seed_73201`

## How it showed
[A run with seed 73201](../../testing-promises.md#earlier-runs), on a build from before release 0.2. Its logs were deleted before anyone had found the cause, and its flags were not recorded.

## Cause
Unknown, and the run cannot be dealt again. That build judged each window once, so late records (CV1) or searches that timed out ([KN47](KN47-timeouts-lose-a-firing.md)) would each explain it. Both are fixed.

## What was tried
CI runs that seed at the full rate, with an outage and an overload, and expects every acknowledged pulse to fire ([WT9](WT9-alerts-were-checked-at-a-low-rate.md)). The simulation looks for missed firings too. [Those that it found](../N-merges-of-alert-states-go-wrong.md) lay in code that is newer than that run.

There is no `known_issue_` test, since nothing is known to fail.

## Outcome
[Thousands of further seeds](../../alerts-close-the-past.md#the-seeds) found one more way to miss a firing. It lay in merges, which that build did not have, so the 17 stay unexplained.

It is closed, since the code that it ran on has been replaced twice, both likely causes are fixed, and CI runs its seed.
