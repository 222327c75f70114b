# KN19: A lost file is not put back from its sound local copy

- **State:** fixed
- **Test:** none any more. The tier was [removed](../../homes.md), so there is no copy that could hide a loss, or mend one

## How it showed
A known limit, which independent testing reproduced. The bucket lost a data file, queries went on from the local tier, and after a restart its rows were gone.

## Fix
Nothing uploaded the copy, since a PUT can land after a merge or a purge has deleted the file. Now the audit that reports the loss verifies the whole copy, uploads it, and asks the leader again. If the file is no longer listed, it deletes it.

At first that took a query's read, and a file that was missing. Now a data file that nobody reads has its footer checked every four minutes, and damage is mended like a loss. The test was not run without the fix.

## Cost
One small GET in four minutes for each data file in the tier: $4.30 a month for a thousand, at S3's list price (computed). One whole file at a time is held in memory for an upload, outside any budget. If the node dies just after it, a file that was no longer listed stays as an unlisted object.

## Limits
The tier is a cache, and no second copy. It mends nothing that happens after its last check, or damage in a part that it has not compared.
