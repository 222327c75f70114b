# N: An ingester that was paused rejects records by a retention that has since been raised

- **State:** fixed
- **Test:** `retention::an_ingester_that_was_paused_rejects_nothing_by_the_old_retention` and `a_search_for_a_trace_goes_as_far_back_as_its_snapshot`; `ingest::tests::times::what_was_rejected_by_an_old_retention_is_refused`, `no_record_is_rejected_by_a_time_or_a_retention_that_cannot_be_confirmed` and `only_requests_with_rejections_are_checked_and_they_share_calls`

## How it showed
In a check from outside, seed 56014. An ingester was paused while the retention was 2 days, and that was then raised to 30. In its first 1.4 s awake it answered 17 logs of 5 days ago with a 200 that counted them as rejected.
Clients do not send such records again. 62a37f9 does the same.

## Cause
An ingester judged a record's age by the last heartbeat that it had, however old.

## Fix
A request with a record that is too old or too new waits, before it joins a batch, for a heartbeat that was asked for after it was decoded and that the leader gave after a read of its lease (`ingest/src/time_check.rs`).
If that heartbeat would not reject the newest of its old records, or none comes, the request gets a 503 and stores nothing. The node is then up to date, so the retry is judged rightly.
The check comes this early because a copy or a retry of a stored request is answered without a flush. Those answers had also escaped [the check for records that are too new](N-a-frozen-node-stamps-logs-early.md).

The retention is the only setting of a store that can change. Its other uses:

| use | by an outdated retention |
|---|---|
| `GET /api/v1/retention`, and the question that `stratum retention` asks before it shortens it | named the old one, so the question could be left out. Both now have the leader confirm it |
| A search for a bare trace id without `from` | began at the old horizon, and could miss older rows without being marked stale. It now takes its start from a snapshot |
| Other queries | go by their snapshot's horizon |
| Merges | leave out only rows that are dropped for good. That horizon only advances, so an old one keeps more |
| Expiry and deletion | are the leader's |
| A write, after the retention was lowered | stores a record that it could have rejected. No fresh snapshot shows it, and it expires with the others, exactly as if it had come just before the change. Checking that would make every write wait for the leader twice |

## Cost
A request with such a record waits for one or two calls to the leader, each with a GET of the lease on S3. A node has one such call under way at a time, and those GETs are shared with queries'. Other requests pay nothing, even in the same batch.
While there is no leader, a request whose records are all too old gets a 503 in place of its 200, and so does `GET /api/v1/retention`, after about 6 s. A search for a trace's id without `from` waits for one more read of the lease.

One test, `no_request_is_rejected_as_too_new_by_a_time_that_cannot_be_confirmed`, demanded a rejection as too old while nothing could be confirmed. Its replacement demands a 503 for both kinds.

## Review
A second engineer could not break it. The case that first showed the bug holds, with the ingester paused, cut off or both. The replaced test is as strict: it keeps the case of a record that is too new, and demands a refusal where it allowed a rejection.

Eight clients that sent only old records, without pause, moved the median of ordinary writes from 0.17 to 0.20 s on a busy machine, and no request was refused.
With the leader paused, a search for a trace's id was answered, whole and stale, in 0.3 to 1.0 s, whether or not the bucket replied. On 646a48f it took 0.1 to 0.8 s.
Nodes of 646a48f and of this build stored, rejected and answered alike under a leader of either.
