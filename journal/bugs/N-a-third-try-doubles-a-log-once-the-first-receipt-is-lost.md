# N: A third try doubles a log once the receipt of the first is lost

- **State:** open
- **Tests:** `known_issue_a_log_that_a_second_try_stored_is_doubled_if_the_first_receipt_is_lost` in `stratum-dedup`, and `known_issue_a_third_try_doubles_a_log_once_the_first_receipt_is_lost` in `stratum-catalog`, which plays seed 229

Found by `retries_are_known_after_their_ids_are_lost`, at seeds 229 and 2230 of the first 3,000. Both have this history, under an `Idempotency-Key`:

1. A try stores `a` and rejects `b`, which is dated too far ahead. It writes the request's id, with a receipt that has holes, and the id of `a`'s place.
2. A second try stores `b`. It writes only the id of `b`'s place, since a request's receipt is never revised.
3. Both copies of the segment with the request's id are lost. The times of lost ids end after `a` and before `b`.
4. A third try rejects nothing. It leaves `a` out for its stored row, and stores `b` again.

**Cause.** A try that rejects nothing asks about the ids of its places only if it meets a receipt that does not cover it (`Identity::take_further_ids`). That receipt is lost, so the id of `b`'s place is never asked about. Nor is `b` sought among the rows, since `Identity::first_search` goes by each row's own time. The manual promises that such a log is left out, so this is no stated limit.

Release 2d182926 doubles a log for the same reason at seed 4997. There `b` lies within the times of lost ids and is sought, but only in files up to the version of the loss, and the second try's file is later.

**What could be done.** A try could take the ids of its places whenever the id of its request or of a block is missing and one of its rows lies within the times of lost ids. That has not been tried. It adds a lasting id for each log without a uid to every backlog after a loss, and would bring large requests nearer to the limit on ids. Seeking all the rows of such a request in all files would add no ids, but would compare a backlog with itself.
