# N: A lost file's records are counted twice once they are sent again

- **State:** fixed
- **Found by:** two testers of 79a50df0, on real processes
- **Test:** `accidents::histories::the_records_of_a_lost_file_are_stored_when_they_are_sent_again`. The case that showed the bug fails on 79a50df0.

## How it showed
A merged file was lost. After `stratum recover --keep-all` its 1,000 records were sent again, as the runbook says. Counts gave 2,000, and scans a 503 until the file expired.

## Cause
[The recovery forgot the file's ids](RC1-lost-records-are-acknowledged.md), but went on listing it, with the rollups and summaries that count its rows.

## Fix
It takes the entry out, and has its tenant's signal derived again (`Plan::give_up_unreadable`). The file is a stranger from then on, so it is not deleted before it expires, and a later recovery takes in a sound copy.

The simulation put such files back after a recovery, and then checked that no event was lost. It now recovers once more in between, as the runbook says, and makes the same checks.

## Cost
A file that is put back is read only after another recovery. The sound row groups of a damaged file are no longer served. Counts are scans until that signal has been derived again.

## Review
A second engineer had every data file given up, put them back under a running node, sent some records again, waited past the grace and recovered again. None was deleted or doubled by that.
The two tests of `histories` that changed are stricter. The salvage simulation then judged such a store only after a second recovery, which was looser: that one could mend what the first had left out.
It now judges the first too, as it once did: every event must be in a file that this lists or names (`Oracle::check_recovery`).
