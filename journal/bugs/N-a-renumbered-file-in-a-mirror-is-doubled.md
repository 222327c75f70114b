# N: A short file that is renumbered in a mirror without times is stored again

- **State:** partly fixed
- **Found by:** a tester of the fix of FI3
- **Test:** `ingest::identity::tests::peers::a_dated_file_that_is_renumbered_in_a_mirror_may_leave_its_name_to_a_shorter_one`; open: `peers::known_issue_a_short_dated_file_whose_old_name_stays_in_a_mirror_without_times_is_stored_again`

## How it showed
`scp` or `rsync -r` fetched `app.log.2`, whose dated lines had been loaded as `app.log.1`. They were stored again if the new `app.log.1` was shorter. Lines were doubled in 20 of 120 random histories with such mirrors, and by c796b1d in none.

## Cause
The evidence is that the old name has other text now. That file's lines were never compared with the note's, so any shorter file passed for its start.

## Fix
They are compared. The tester's script failed on a real node before the fix, and passes with it.

## Still open
8 of those histories still double a short file, and the command says so in all but one. In each it moves to an `olddir`, or its names could be two workers' (`app.log.0`), or its old name stays behind in the mirror with its text.
Only a shared second would join the two, which peers have too. Fetch with `scp -p` or `rsync -t`.
