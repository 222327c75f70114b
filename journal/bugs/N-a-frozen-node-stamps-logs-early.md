# N: A node that was frozen with all its clocks stamps its first logs early

- **State:** fixed
- **Test:** `ingest::tests::what_was_decoded_by_a_frozen_clock_is_refused_and_spares_the_rest_of_its_batch` and `no_request_is_rejected_as_too_new_by_a_time_that_cannot_be_confirmed`; `simulation::suspension::a_stamp_is_found_to_lag_if_its_node_or_the_leader_was_frozen_with_all_its_clocks`

## How it showed

A real node was frozen for 42 s with all its clocks. A log without a time, sent just before it woke, was acknowledged and stamped 42 s early. A leader and a follower did the same.
After a long freeze such a log is missing from the range in which it was sent, and expires that much sooner. After a freeze of over a day, a record that states the true time would be rejected as too new.

## Cause

A request is decoded by the leader's last word on the time, carried on by the node's own clock. Only the next reply from the leader or the bucket shows the freeze.

## Fix

A request in which a log was stamped, or a record found too new, keeps the clock that it was decoded by. While its file is encoded and uploaded, the node has the leader read its lease and tell the time
(`ingest/src/time_check.rs`). The `Date` of that read shows a freeze of the leader too. If that time is over 5 s ahead of the request's clock, carried on, the request gets a 503.
Its commit has not been sent, so it cannot be stored later. The rest of its batch begins again with a new file, and the node has the right time for the retry.

The first case was run again on real nodes, with freezes of 42 and 12 s: a lone node, a leader, a follower, and a follower under a leader of the release before. Of 48 logs without a time, 44 were refused once,
and 4 were decoded after the node had heard the time. Each was stored once, stamped within a second of the attempt that stored it. Without the fix all 36 were stamped early by the whole freeze.

## Cost

A flush with such a request makes one more call to the leader, and shares one GET of the lease. Both run beside the upload, so the ack is later only if they are the slower. A request whose records are all too new waits for them too.
Other requests pay nothing. When the bucket's clock jumps ahead, such requests that are under way are refused once.

A stamp can still be about 5 s early, which is as far as clocks are taken to agree. A folder has no clock but the machine's, so there nothing shows a freeze. Nor does a leader of an earlier release that was frozen itself.
