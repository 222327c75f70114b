# N: Without times of birth, a reused inode is taken for a renamed file

- **State:** fixed
- **Found by:** a tester of the fix of [a renamed file](N-a-renamed-file-is-doubled-after-its-successor.md)
- **Test:** `ingest::file_identity::tests::without_births_only_its_path_shows_that_an_inode_was_not_used_again`

## How it showed
On bindfs, rotation deleted `app.log.1`, which had `started`. The next `app.log` got its inode, and had `started` and `failed`. Only `failed` was stored, and nothing was said.

## Cause
An equal inode under any other name counted as a rename. Only the time of birth tells that from a number that is used again, and some file systems have none.

## Fix
There, the name must be one that rotation could give, and the last write must come before that of the file's successor. Otherwise a short file that was renamed and has grown is stored again, and the command says so. The tester's script failed before, and passes.
