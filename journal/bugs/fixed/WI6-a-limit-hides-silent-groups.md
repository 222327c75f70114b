# WI6: A `limit` hides silent groups

- **State:** fixed
- **Test:** `stats::silence::tests::the_steps_say_which_groups_would_be_kept_without_rows`; `alerts::silence_and_hidden_groups_are_judged_whatever_the_steps`

## How it showed
Independent testing of commit 2d182926. Of two services that stopped logging, a rule with `| limit 2` fired for one. The manual says that a `limit` hides no group.

## Cause
A group was watched only if the limit had kept it while it had rows.

## Fix
That test is gone.

## Cost
A rule for silence with a `limit` now watches every group, and fails if there are over 20,000. The changelog says so.

## Checks
Both tests expected the old result, and were changed. The outside script was reported broken on 2d182926, and was seen to hold afterwards.
