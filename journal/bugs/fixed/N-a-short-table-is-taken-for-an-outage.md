# N: A table of the catalog that is cut short is taken for an outage

- **State:** fixed
- **Test:** in `catalog`, `system::damage::tests::a_table_that_is_cut_short_is_not_taken_for_an_outage`

## How it showed
In [a walk through the runbook](../../outside-checks.md#as-a-new-user). The objects under `catalog/compacted/` were cut to half their length, or to nothing. A node then neither started nor exited, on a folder and on S3.
It logged that the catalog was unavailable, and nothing named `stratum recover`, which did mend the store. This is a case that [L14](L14-damaged-catalog-object.md) missed.

## Cause
SlateDB knows from its manifest where a table's index lies. If the object ends before that, the read fails with a 416, which the client and SlateDB both report as a fault of the bucket.

## Fix
That error now counts as damage (`catalog/src/system/damage.rs`), so after four such openings the node says so and names the cure. Like two other kinds, it is known only by its text.
The test reads a real table in a folder, and was seen to fail without the fix. For S3 it has only the text of the reply.
The case that showed the bug was run again on real nodes, on a folder and on S3. Each exited with 1 within about a minute, and named `stratum recover`.

## Cost
None.

## Review
A second engineer read it against the client's source, and changed nothing. Both texts come only from a range that the object does not have. An outage is a 5xx or a timeout, and an object that is not yet visible is a 404. Objects appear whole, on S3 and in a folder, and tables are never rewritten.
A stray 416 would have to meet four openings in a row, and a running node tries again even then. No such fault was injected.
