# N: An outage makes a certain retry count as rejected

- **State:** fixed
- **Test:** `tests::late_retries::an_outage_never_makes_a_certain_retry_count_as_rejected`

## How it showed
Twice the checker saw a reply that counted too many records as equal to stored ones: 122 in seed 73003, and 130 in seed 74007. Each was a cut retry past the id window, just after a takeover. Nothing was lost or doubled.

## Cause
A late piece is certain only if its rows were neighbours in a stored block. Finding that out takes a second call to the leader and further reads.
That step was given up in silence after 10 s, or at any failed read, even of a file that a merge had just replaced. If the leader or the bucket was back for the commit, every log of the piece was counted.

The test gives the same symptom with a bucket that hangs for 9 s from that step on. The two runs' histories are gone, so that they had this cause is inferred.

## Fix
The step starts again if a file was replaced, as the search before it does. An outage or a timeout refuses the request, retryably, and what was read stays cached.
The step is still given up where no retry would get further: if a live file is damaged, or if it has timed out on more rows than a quarter of the cache holds. A refusal would then keep the request's new records out for good.
