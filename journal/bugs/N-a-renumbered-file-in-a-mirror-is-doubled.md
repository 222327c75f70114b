# N: A short file that is renumbered in a mirror without times is stored again

- **State:** proved: no fix is possible for what is left, and [the manual](../../docs/log-files.md#loading-again) states it
- **Found by:** a tester of the fix of FI3
- **Test:** `ingest::file_identity::tests::histories`

## How it showed
`scp` or `rsync -r` fetched `app.log.2`, whose dated lines had been loaded as `app.log.1`. They were stored again if the new `app.log.1` was shorter. Lines were doubled in 20 of 120 random histories with such mirrors, and by c796b1d in none.

## Cause
The evidence is that the old name has other text now. That file's lines were never compared with the note's, so any shorter file passed for its start.

## Fix
They are compared. The tester's script failed on a real node before the fix, and passes with it.

## A second pass
A shared date now also joins a name to one that adds a date to it, and a file to its rotation in an `olddir` once its path has other text (`copies::a_dated_file_may_leave_its_text_behind_in_a_mirror`, which was the `known_issue_` test, and `a_dated_file_may_be_put_away_in_a_mirror`).

## Still open
A short file is doubled if its text stays in the mirror under a name with another counter, such as `app.1.log` beside `app.2.log`. Two workers' files are the same, to the second. The command says so. Fetch with `scp -p` or `rsync -t`.

## How it ended
[A file is new unless it is shown to be known](../file-identity.md#a-file-is-new-unless-it-is-shown-to-be-known) since afa2340c, which replaced the rules above. A copy without its time leaves what another worker's equal file does, and is stored again.
