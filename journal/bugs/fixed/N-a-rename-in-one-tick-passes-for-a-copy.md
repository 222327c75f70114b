# N: A file that is made anew and renamed at once passes for a copy of the last one

- **State:** fixed
- **Found by:** a reviewer of the loader's fixes; it repeated on c796b1d and 08b98cd
- **Test:** `ingest::file_identity::tests::histories`

## How it showed
`job.log` was loaded and deleted. A program wrote a new one with the same lines, without dates, and at once renamed it to `job.log.1`. Its 3 or 300 lines were left out, in silence. With 50 ms before the rename, all are stored.

## Cause
A rename shows only as a time of change that is later than the last write. Within one tick of the file system's clock, at most 10 ms, the two are equal. So the file seems to have been made under its rotated name, as logrotate's `renamecopy` makes it. `is_written_anew` then takes the folder for one that is rotated by copying.

## Still open
Both histories leave the same files. Two rules were weighed, and neither was built:
- To keep every such file would double each file without dates at every rotation by `renamecopy`.
- A file that has the deleted one's inode number was not copied from it. But a mirror that is emptied and fetched again gets such numbers by chance, and would be doubled now and then.

Have the job state a date and a time, or load the file before it is renamed.

## How it ended
[A file is new unless it is shown to be known](../../file-identity.md#a-file-is-new-unless-it-is-shown-to-be-known) since afa2340c, which replaced the rules above. It has another inode, another last write and no dates, so it is new.
