# N: A file beside an archive is taken for its unpacked copy

- **State:** fixed
- **Found by:** a tester of the fix of [copies that are stored again](../N-ingest-doubles-copies-that-it-knew.md)
- **Test:** `ingest::file_identity::tests::histories`

## How it showed
In a random history, `zcat` left `app.2.log` beside `app.2.log.gz`, whose lines have no times. Once that archive was renumbered and fetched to a mirror, its 800 lines were stored again. 831e09a stores them once.
In another, a night's equal lines were rotated to `app.log.0` beside the night before's `app.log.0.gz`, and were left out in silence. 831e09a keeps them.

## Cause
Equal text under a rotated name counted as the successor of the archive beside it. It may be another generation, and the archive may yet have a successor of its own.

## Fix
That rule is deleted, with its row in `what_sed_or_zcat_makes_of_a_file_is_that_file`. So what `zcat` makes of a short file without dates is stored again, as by 831e09a, and the command says so. Both tests were seen to fail with the rule.

## How it ended
[A file is new unless it is shown to be known](../../file-identity.md#a-file-is-new-unless-it-is-shown-to-be-known) since afa2340c, which replaced the rules above. The history is still tested.
