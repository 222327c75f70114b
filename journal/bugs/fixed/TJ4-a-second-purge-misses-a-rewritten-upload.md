# TJ4: After two purges, a recovery brings back the logs of one

- **State:** fixed
- **Test:** `accidents::purges::each_of_several_purges_reaches_another_upload_of_its_logs`
- **Caused by a fix:** that of PG9

## How it showed
Independent testing killed an ingester as its upload landed, purged `alice` and then `bob`, killed the leader and recovered. One purge's logs were back.

## Cause
Whether a file may be a lost try was looked up by its name. The first purge rewrote it under a new name, so the second took it for a committed file. A file that the recovery had cut lost its standing in the same way.

## Fix
A recovery notes the origin of every file that it cuts or rewrites, and judges by that.

The test fails without the fix. The tester's script broke before, and holds now.
