# N: A recovery doubles a log without an identity whose first try was uploaded and refused

- **State:** open
- **Test:** in `catalog`, `rebuild::tests::known_issue_a_refused_try_without_an_identity_is_kept_beside_its_retry`

## How it showed
In the review of [the withdrawal of commits](N-a-refused-write-is-committed-later.md). The only leader was killed during an upload, and stayed away for 18 s. The clients were refused or hung up, and their retries were each stored once.
`stratum recover`, run some seconds later, exited with 0. The two logs without a time were then there twice, and the two with one, once.

## Cause
A recovery keeps every recent flushed file that no later file names as replaced, less the rows whose ids another file has. The flush gave up, so no file replaces its upload, and rows without an identity have no ids to compare.

## Fix
None was tried. The newest copy in `commits/` does not name the file, but a later commit may have been lost together with its copy, and the file is then the only trace of acknowledged records. To drop it would risk a loss to spare a double.

## Cost
None.

## Still open
If a request is uploaded and never committed, and `stratum recover` is run before that file has been collected, the request is kept beside its retry. Records with an identity are still there once, and others twice.
Give each log a `log.record.uid`, or the request an `Idempotency-Key`.
