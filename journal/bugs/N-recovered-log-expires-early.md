# N: A recovered log without a time may expire early

- **State:** partly fixed
- **Test:** `rebuild::tests::of_two_tries_the_one_that_was_committed_is_kept`, `of_two_tries_that_overlapped_the_later_stamp_is_kept`, and the oracle of `simulation::salvage`; open: `known_issue_without_commits_a_recovery_can_keep_the_earlier_stamp_of_a_log`

## How it showed

The guarantees admitted it. A log without a time is stamped on arrival. If its first try was uploaded and never committed, and its retry was acknowledged, `stratum recover` kept the first, with the earlier stamp.

## Cause

Of two uploads that share a row, the older kept it. Preferring the newer by name was not enough, since two flushes can overlap.

## Fix

The last commit's copy now names [every live file](N-a-flush-lost-with-the-commits.md), so the try that was committed is known, and keeps its rows. The log has the very stamp that it had before.

## Cost

None beyond that of those names.

## Still open

With `commits/` lost too, the recovery exits with 3. It then prefers a file that a merge has read, and else the one with the newer rows, which may hold the earlier stamp of some request.

## Review
A second engineer read the ranking and ran its tests. It has not been tried with real nodes.
