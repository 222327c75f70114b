# N: A recovery that is killed and run again says that ids are forgotten

- **State:** fixed
- **Found by:** a tester of [the fix for killed recoveries](N-a-killed-recovery-costs-ids.md), on 831e09a
- **Test:** `catalog::recovering::tests::the_segments_of_killed_attempts_raise_no_alarm`, which was seen to fail without the fix

## How it showed
Only `catalog/` was lost. The second attempt advised sending records again, though none was missing. In 12 such cases no retry was doubled.

## Cause
`Sources::of` cannot vouch for the dead attempt's segments, and took any such segment for a sign of lost records.

## Fix
Each attempt leaves a copy of a commit, with the epoch that tags its segments. Those of the attempts since the last leader are no such sign, if they had no doubt. They are still not used, and their rows are still hashed.

## Cost
One GET for each earlier attempt.
