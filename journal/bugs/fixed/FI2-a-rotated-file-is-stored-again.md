# FI2: A rotated file is stored again if its name has a number, or a date in another layout

- **State:** fixed
- **Found by:** an outside tester, finding 1; it repeated on c796b1d. Testers of c796b1d found the other names
- **Test:** `ingest::file_identity::tests::histories`

## How it showed
`ceph-osd.0.log` was stored again as `ceph-osd.0.log.1.gz`, `app.log` as `app.log-202701.gz`, and each archive that Log4j renumbered.

## Cause
Every uid covered the name before rotation, which was guessed from a list of layouts, and notes were found by that name.

## Fix
Notes are found by a file's first line. A file inherits the name of its note on the evidence of its inode, its text or its last write, and names can only rule that out. Without notes, distinctive text counts under the name's *program*, which also lacks every counter and long number.
The tests have the names of three scripts, which fail on c796b1d and now pass.

## Review
A second engineer tried upgrades of rotated, linked and growing files, an old leader beside a new node, and killed nodes and commands in mid-load. No line was lost or doubled. But `program` [took a process's number for a date](N-ingest-takes-peers-for-copies.md).

## How it ended
[A file is new unless it is shown to be known](../../file-identity.md#a-file-is-new-unless-it-is-shown-to-be-known) since afa2340c, which replaced the rules above. Text in whole seconds needs the load state for this now, and text without times must keep its inode or its last write.
