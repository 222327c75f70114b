# N: `recover --keep-all`, run again after a kill, lists a damaged file and does not name it

- **State:** fixed
- **Test:** `simulation::recoveries::a_second_attempt_names_the_damaged_files_that_the_first_gave_up`

## How it showed
A [new check](N-checks-of-simulated-recoveries.md) of the simulated recoveries failed in 3 runs of 2,500. The first attempt listed a damaged file, saved its checkpoint, and was killed before its report. The second reported doubts, but not the file for which queries would fail.

## Cause
The second attempt starts from the first one's checkpoint, and does not read the files that a checkpoint lists.

## Fix
A recovery's commit copy names the files that it could not read. The next attempt reads those again, and names those that are still damaged. The three runs pass with it.

## Cost
A new field in the commit copy of a recovery, which earlier releases skip.

## Review
A second engineer damaged a file of a real store on a folder, and ran `recover --keep-all` three times to its end, with no node in between. At 5c287dd only the first run named the file. With the fix all three did.
Once the file was put back, a fourth run named none, and a query counted each of the three records once. By reading: the new field changes only what is reported, and not which files or ids are kept. No fault was found.
