# N: A recovery doubles a log without an identity whose first try was uploaded and refused

- **State:** no fix exists
- **Test:** `accidents::salvage::writers::a_request_without_an_identity_that_was_uploaded_and_given_up_is_kept_once`, `ingest::tests::an_upload_is_marked_as_abandoned_only_if_no_request_without_an_id_was_acknowledged`, `rebuild::tests::an_abandoned_upload_loses_only_its_requests_without_an_id`, `rebuild::unlisted::tests`, `simulation::seeds::the_invariants_hold_across_recoveries_whatever_else_is_lost`; the side that we take: `rebuild::tests::an_upload_without_an_identity_that_nobody_gave_up_is_kept_beside_an_equal_one`

## How it showed
In the review of [the withdrawal of commits](fixed/N-a-refused-write-is-committed-later.md). The only leader was killed during an upload, and stayed away for 18 s. The clients were refused or hung up, and their retries were each stored once.
`stratum recover`, run some seconds later, exited with 0. The two logs without a time were then there twice, and the two with one, once.

## Cause
A recovery keeps every recent flushed file that no later file names as replaced, less the rows whose ids another file has. The flush gave up, so no file replaces its upload, and rows without an identity have no ids to compare.

## Fix
The ingester is the one who knows, so it now says so. If a flush ends with a file that has requests without any id, and it has acknowledged none of those, it writes `unlisted/<the file's name>.abandoned` (`catalog/src/catalog/abandoning.rs`).
That needs no leader. If the bucket fails too, it tries for a minute or two. A recovery leaves out those requests' rows, unless the file is known to have been committed. A sweep removes the marker after the file.

**Why this cannot drop an acknowledged record.** A request without an id is acknowledged only by the flush that holds it: no retry is ever told that it is stored. That flush has ended, and has refused it.
This rests on no other object, so it holds whatever else is lost, and even if the commit was applied after all. Requests with an id stay in the file, since their retries may have been acknowledged by it.
A file whose requests went on into one that was committed gets no marker, so it can still stand in for that one. A marker that is lost costs a double.

The first test finds 4 logs for 2 with 646a48f. In the simulation of recoveries, 438 of 600 new seeds (70000 to 70599) left out such a request, and none lost an acknowledged event.

## Cost
One PUT and one DELETE for each such upload. A node that is shutting down waits up to 2 s for each. Earlier builds ignore the marker, and never remove it.

## Still open
[KN32](KN32-a-recovery-doubles-a-killed-ingesters-upload.md) has since ended this after a clean stop, and made the exit code 3 otherwise.

An ingester that is killed between its upload and the end of its flush writes no marker, nor does one that cannot reach the bucket for minutes. If `stratum recover` is run within about a quarter of an hour, it keeps that upload beside the retry, names it, and exits with 0.
Records with an identity are still there once. Give each log a `log.record.uid`, or the request an `Idempotency-Key`.

The bucket cannot tell this case. In both of these histories, file R has a line without a time and is committed as version 5, and file U has an equal line and is named before that.

1. U's ingester is killed before its commit. R is the client's retry. There is one acknowledged record.
2. R is another client's request. U is committed as version 6 and acknowledged. The nodes die within a second, before the lease or the high-water mark tells of that, and the copy of version 6 is lost with the catalog, while that of version 5 is still there or is put back. There are two.

Both leave R, U and the copy of version 5. To leave out U loses a record in the second, so it is kept.
That was tried: leaving out the rows without an id of every flush that a current `commits/` does not name failed the simulation on 39 of those 600 seeds, with `a recovery lost event`.

The leader could rule out the second history, by refusing a file once an equal request has overtaken it. That was designed and not built: it adds state to the leader and an upload to ordinary writes, and it would still lose the record if two leaders had written at once.

## Review
A second engineer found no way to lose an acknowledged record, by reading. A request without an id has no id of a block or a record either, nor a legacy one. So it shares no other request's answer, is never found stored, and cancels no row.
Only the commit of a file that holds it acknowledges it, and that takes the file off the list to be marked. A lost reply, a timeout or a deposed leader can get a committed file marked, but its clients were then refused.
Queries may have shown those rows, and a recovery that does not know of the commit drops them. A marker that outlasts a recovery costs no more than that.

Nothing tested that the markers are removed. `rebuild::unlisted::tests` now does. The simulation's ingesters mark the same files as real ones, and some names that they never uploaded. Its checks are unchanged, so it is as strict.
The two histories above do leave the same objects.

## How it ended
The proof was checked again now that such a commit has [its copy under `data/`](../last-commit.md). The second history must lose that copy too, which takes a further accident, but it still leaves the same objects. A recovery is the last safeguard, so it keeps the upload and names it.
