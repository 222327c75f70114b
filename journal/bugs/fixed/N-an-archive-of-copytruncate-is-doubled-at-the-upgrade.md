# N: After the upgrade from c796b1d, an archive of `copytruncate` is stored again

- **State:** ended: [rolling upgrades begin at 9246220c](../../feature-level.md#what-was-deleted)
- **Found by:** a tester of the fix of FI3; it repeated on 08b98cd
- **Test:** none: the code for those loaders went in afa2340c

## How it showed
c796b1d loaded two generations of 20 equal lines without dates, which logrotate rotated with `copytruncate` and `delaycompress`. The next load made 60 rows of 40 lines.

## Cause
c796b1d drops the inode from a note once that file has other text. So the noted file seemed to be deleted, and its archive to be a later file's.

## Fix
The note still has the file's birth, which shows that it is in its place. Of 900 random histories under `copytruncate` that upgrade midway, none doubled a line.

## Review
The test now changes the note before it is written, and no longer its text afterwards. A second engineer saw that it still fails without the fix.
