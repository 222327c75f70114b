# TJ5: A purge that resumes after a crash leaves its value in old revisions

- **State:** fixed
- **Test:** `removal::purges::it_does_not_begin_until_the_revisions_are_emptied`
- **Caused by a fix:** that of CV22

## How it showed
Independent testing killed a node just after its purge was committed. The purge became `erased`, while a deleted saved search still had the card number. Running the command again found no record, and so did nothing.

## Cause
Revisions were emptied after the commit, and a purge's search is never stored, so nothing could resume that.

## Fix
They are emptied first, once every reason to refuse the purge has been ruled out. A crash then leaves the records, so the command can be run again.

The test fails without the fix. The tester's script kills the node as it lists the revisions, and then waits for a purge that has now rightly not begun, so it shows nothing.
