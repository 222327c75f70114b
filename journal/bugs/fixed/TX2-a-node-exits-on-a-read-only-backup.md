# TX2: A query node exits on a backup that takes no writes

- **State:** fixed
- **Test:** `accidents::backups::a_query_node_starts_on_a_backup_that_takes_no_writes`

Independent testing started `--role query` on a backup with read-only credentials, and at a quota. It exited, though it starts on such a store.

**Cause.** A failed probe was forgiven only where there is a metadata DB, and a backup has none.

**Fix.** A finished backup counts too. With such credentials a forgotten `--role query` cannot [end the backup](../CV25-looking-into-a-backup-ends-it.md), so the manual now advises them.

**Cost.** A node that may lead no longer exits there either. It logs the refusal, and stays unready.

The test was not run without the fix. The script that first showed the bug now holds, in both cases.
