# FI3: A file without dates is stored again in a mirror, beside a newer copy, or after `scp -p`

- **State:** proved: no fix is possible for what is left, and [the manual](../../docs/log-files.md#loading-again) states it
- **Found by:** a tester of c796b1d
- **Test:** `ingest::file_identity::tests::histories`

## How it showed
A mirror with a link to the file of the day had 2,000 rows of 800 lines after four runs. A rotated file was stored again once `app.log.1.bak` lay beside it. Seven nights of two lines, fetched by `scp -p`, made 26 rows.

## Cause
Births decided which file was a copy, though a mirror's files are born anew at each fetch. A note kept one sighting for each folder, so a copy's replaced the original's.

## Fix
Fine times of day make text long after 16 lines, and in a mirror a shorter file with them is then presumed to be a copy. Each path has its own note. Two names of one inode are one file. A last write counts as evidence if the file was renamed or given that time, whenever it was born.
The three scripts that showed it fail on c796b1d and now pass.

## Still open
logrotate's `copy` of a short file without dates, or of a mirrored one without any times, looks like `copytruncate` with a program that writes the same lines again. Those lines are kept, so they are doubled at each rotation, and the command says so. In a mirror without times that now and then holds for a short file with dates too.

c796b1d kept no note of a file that it took for a copy, and under `copytruncate` it lost lines that way. After an upgrade nothing shows whether such a file's lines were stored, so they are stored, and the command says so. That doubled lines in 1 of 400 such histories. It shows every time if c796b1d ran between the copy and the truncation of a file of over 256 lines that had grown meanwhile, since its note hashes only 256 lines one by one.

## Review
A second engineer ran 240 random histories that upgrade from c796b1d midway: none lost lines, and the four that doubled some rotate by `copy`. Mirrors without times [doubled renumbered files](N-a-renumbered-file-in-a-mirror-is-doubled.md).

A further one found [an ordinary double under `copytruncate`](fixed/N-an-archive-of-copytruncate-is-doubled-at-the-upgrade.md), which is fixed.

## How it ended
[A file is new unless it is shown to be known](../file-identity.md#a-file-is-new-unless-it-is-shown-to-be-known) since afa2340c, which replaced the rules above. Logrotate's `copy` leaves what `copytruncate` leaves if the same lines are written again, and a file without times that grows in a mirror what a replaced one does. Both are stored again, so more of this bug is back, on purpose. Files that c796b1d read are rotated away before an upgrade.
