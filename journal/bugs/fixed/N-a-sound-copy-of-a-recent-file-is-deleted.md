# N: The sound copy of a recent damaged file is ignored, and then deleted

- **State:** fixed
- **Found by:** a tester of [the fix for misplaced files](N-recover-passes-another-file-under-a-listed-name.md). It repeated on c796b1d
- **Test:** `accidents::salvage::files::a_sound_copy_is_kept_in_the_place_of_a_damaged_file_that_no_checkpoint_listed`. On real nodes the case fails on f01cab50, and holds with the fix

## How it showed
A data file that no checkpoint listed yet was cut short, and `stratum recover --keep-all` left it out. Its sound copy was put back, and the command was run again.
The store still lacked its records, and the leader deleted the copy.

## Cause
A recovery notes the files that it has judged, so that the leader may delete those that are not listed. It spared a damaged file only if it had an entry for it.

## Fix
It spares every file that it has named as damaged (`catalog/src/catalog/recovering.rs`). Whatever is found under that name later is of another history, and `--keep-all` keeps its rows.

## Cost
Such a file stays in `data/`, as a damaged one that a checkpoint listed does, though `damaged/` has a copy.
The simulation demanded that it be collected, and now excuses the files that a recovery has named so (`Oracle::given_up`).
