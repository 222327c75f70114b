# N: `stratum recover` passes a sound file that has taken another's name

- **State:** fixed
- **Found by:** a tester of 08b98cda, by reading
- **Test:** `accidents::salvage::files::another_sound_file_under_a_listed_name_counts_as_damage`. On real nodes the case fails on 08b98cda, and holds with the fix.

## How it showed
One data file was copied over another that a checkpoint listed. The recovery exited with 0, also with `--keep-all`. Every query then failed, and the lost records got a 503 when they were sent again.
If no checkpoint listed it yet, the recovery exited with 0 too, and the store had one file's records twice and lacked the other's.

## Cause
A file was checked only against its own footer, and was then listed with the checkpoint's entry.

## Fix
A file whose footer does not have the place and the checksum that a checkpoint states is damaged (`catalog/src/catalog/remains.rs`). `--keep-all` leaves it out, as any damaged file.
Of newer files `commits/` has only the names. So a flush now says under which name it was uploaded, and one that lies under another name that was committed is damaged too.

## Limits
Merged files do not say that, nor do flushes of 831e09a or earlier. If one is copied over a file that no checkpoint lists yet, only the lineages and the number of records can show it.

## Still open
If two files swap their names, or one is moved over another, the misplaced file is the only one with its records. `--keep-all` names it as damaged, leaves it out and exits with 3. Before the fix it kept those that no checkpoint listed.
A second `--keep-all`, after a node has run, keeps them as files of another history. To do so at once, one name would have to stand for a lost file and for a stranger in the same plan. That was not tried.

## Review
A second engineer ran 19 random histories with files of e3ae1b8, c796b1d and 831e09a: old and new recoveries, copies to another folder, lost checkpoints and `verify --repair`. No file in its own place was taken for another, and c796b1d and 831e09a served and recovered the new flushes.
That found what is still open, and [an older loss](N-a-sound-copy-of-a-recent-file-is-deleted.md).

## How it ended
`--keep-all` writes such a file again under a new name, for the tenant that it was written for, less the rows that the other files have. It also opens a file that the listing shows too short, since that may be another one, whole.
Planning it with the foreign files was rejected: a merged file that has swapped names with its own input would give way to itself.
The test is `accidents::salvage::files::a_file_that_lies_under_anothers_name_is_kept`.
