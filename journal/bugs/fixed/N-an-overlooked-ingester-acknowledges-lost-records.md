# N: An ingester that runs through a recovery acknowledges a retry of what that gave up

- **State:** fixed
- **Found by:** a tester of 08b98cda
- **Test:** `accidents::resending::an_ingester_that_was_overlooked_acknowledges_no_retry_of_what_a_recovery_gave_up`. It was seen to fail with the server of 08b98cda.

## How it showed
A data file was lost, so its records' retries were refused. One was looking at the files on an ingester that nobody stopped, while the store was recovered. It got a plain 200, and none of its 20 logs was stored.

## Cause
The old catalog had said that its ids were stored, and the new one that no lost file may hold their rows. The ingester put the two answers together. A commit of ids alone had the same gap, since it was named after that look.

## Fix
The question about the files names the history that the ingester knew when it asked about the ids. A leader of another history does not answer it, and the request gets a 503 (`Catalog::holders`).
A commit of ids alone has the name that its file would have had, so a recovered catalog refuses it as too old.

## Cost
None.
