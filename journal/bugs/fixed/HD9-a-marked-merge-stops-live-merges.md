# HD9: A merge that has failed before stops live merges

- **State:** fixed
- **Test:** `slots::tests::a_merge_that_has_failed_before_waits_for_other_merges_and_stops_no_live_job`, in `compact`. It was written with the fix

## How it showed
A review of the design load found it by reading. It was not shown on a server.

## Cause
A pair with a setback asks for all of a compactor's memory. Every compactor had it first in line, and live jobs may pass a job only in the memory that it will leave them. So no first merge or summary started anywhere until one compactor had drained.

## Fix
While live rows are coming, such a merge keeps out only the jobs that are not live. If it fails again, that counts as a failure in company, of which it takes several to give it up. A marked first merge or summary still gets the whole compactor, since queries wait for it and it has no other chance.

## Cost
A pair that fits only in an empty compactor may stay unmerged for a week on a node that is never idle.
