# AL23: A restart in an outage leaves the failure alert firing

- **State:** undecidable, and stated in the manual
- **Test:** `tests::faults::a_failure_that_the_bucket_never_took_is_ended_after_a_restart`, and `a_failure_that_a_lone_node_loses_with_its_disk_ends_only_in_alertmanager` beside it

## How it showed
Independent testing of commit 040acfe7. A node raised `StratumRuleFailed` in an outage and was killed. Nobody ever ended that alert.

## Cause
It had been only in memory.

## Fix
A state that the bucket does not take is kept under `--cache-dir` before anything is sent, and merged at the next start. That was at first done only if the flag was given, since another user could make the folder in the temporary one. It is now done by default too, and a folder counts only if it is this user's. The next node in line has a copy too (AL22).

A lone node that loses that folder still leaves the alert open at a webhook. Alertmanager ends it after ten minutes. `tests::faults::known_issue_a_lone_node_that_loses_its_disk_in_an_outage_leaves_a_failure_open` shows that.

A node that is killed just before it raises the failure leaves the same bucket and the same empty disk as one that is killed just after, and a webhook cannot be asked what it has heard. So the next node must send an end in both cases or in neither. Sending an end for every rule after each was turned down as noise.

## Cost
None.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.

It first failed three times, because of AL3's fix: a failure that ended a moment after it was sent was held in Alertmanager for a minute, as a late alert is. The failure of an outage no longer has that minimum.

## Outcome
The expected failure now asserts what the manual says.
