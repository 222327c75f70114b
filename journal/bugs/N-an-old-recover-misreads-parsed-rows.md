# N: the last release's `recover` forgets the retries of rows that this one parsed

- **State:** open. It is in a program that has been released, and this release's `recover` avoids it
- **Test:** none in the suite, since it needs the binary of 9246220c

## How it shows
1. On a store of level 0, send a new node logs that have bytes, or no level and a JSON or `key=value` body. Wait until they are merged, and stop it.
2. Delete `catalog/`, `ids/` and `id-copies/`.
3. Run the old `stratum recover`, start an old node, and send the same requests again.

504 of 1,152 records were then there twice. Nothing was lost. With the new `recover` none was doubled, whichever release then served. Nor was any if `id-copies/` was left.

## Cause
Without ids, a recovery works them out from the rows. A row that differs from its record has a mark that says what was sent. The old release passes over it, and takes the row for the record.

## Why it stays
Parsing could wait for level 1. Then logs would be stored unparsed for good during every upgrade, to spare a double that takes a rollback and the loss of three folders. docs/upgrading.md says to recover with the new release.
