# N: A node that was frozen with all its clocks stamps its first logs early

- **State:** fixed
- **Test:** `ingest::tests::times::what_was_decoded_by_a_frozen_clock_is_refused_and_spares_the_rest_of_its_batch` and `no_record_is_rejected_by_a_time_or_a_retention_that_cannot_be_confirmed`; `simulation::suspension::a_stamp_is_found_to_lag_if_its_node_or_the_leader_was_frozen_with_all_its_clocks`, `a_frozen_leader_confirms_the_true_time_though_its_renewal_is_due` and `a_right_stamp_is_not_found_to_lag`

## How it showed

A real node was frozen for 42 s with all its clocks. A log without a time, sent just before it woke, was acknowledged and stamped 42 s early. A leader and a follower did the same.
After a long freeze such a log is missing from the range in which it was sent, and expires that much sooner. After a freeze of over a day, a record that states the true time would be rejected as too new.

## Cause

A request is decoded by the leader's last word on the time, carried on by the node's own clock. Only the next reply from the leader or the bucket shows the freeze.

## Fix

A request in which a log was stamped, or a record found too new, keeps the clock that it was decoded by. While its file is encoded, the node has the leader read its lease and tell the time
(`ingest/src/time_check.rs`). The `Date` of that read shows a freeze of the leader too. If that time is over 5 s ahead of the request's clock, carried on, the request gets a 503.
Its file has not been uploaded, so neither a commit nor a recovery can store it later. The rest of its batch begins again with a new file, and the node has the right time for the retry.

The first case was run again on real nodes, with freezes of 42 and 12 s: a lone node, a leader, a follower, and a follower under a leader of the release before. Of 48 logs without a time, 44 were refused once,
and 4 were decoded after the node had heard the time. Each was stored once, stamped within a second of the attempt that stored it. Without the fix all 36 were stamped early by the whole freeze.

## Cost

A flush with such a request makes one more call to the leader, and shares one GET of the lease. The upload waits for both, so every ack of that flush is up to a round trip to the bucket later. A request with a record that is too new waits for them [before it joins a batch](N-rejected-by-an-old-retention.md).
Other flushes pay nothing. When the bucket's clock jumps ahead, such requests that are under way are refused once, and so may those be that meet a pause of their node of over 5 s.

A stamp can still be about 5 s early, which is as far as clocks are taken to agree. A folder has no clock but the machine's, so there nothing shows a freeze. Nor does a leader of an earlier release that was frozen itself.

## Review

A second engineer broke the first fix in two ways, and mended both. Each test fails without its mend.

- **A recovery stored refused requests.** The check ran beside the upload, so a refused request left a file. On real nodes, ten jumps of the bucket's clock brought 53 refusals. Each request was sent again and was there once, but after
  `stratum recover` 25 logs without an identity were there twice. The upload now waits for the check.
- **A frozen leader could confirm its old time.** A renewal of the lease confirms it as a read does, but only reads were looked at for their `Date`. In the simulation, a leader whose renewal came first confirmed a time 40 s old. Writes are now looked at too.

Before those mends, eight clients sent about 8,800 single logs, half of them without a time, to clusters of three real nodes. The faults were a flush interval of 7 s, a bucket that took a second or several, a full and a silent one, pauses of 7 s,
the leader's death, wall clocks an hour off either way on the leader and on an ingester, and the bucket's clock two days off either way. The pauses and the death were repeated on a folder, and with a first leader of 62a37f9.
No acknowledged log was lost, doubled or stamped over 5 s before it was sent, and every run ended with all writes taken. Four requests were refused for their time, and none of them was stored: two at a jump ahead, and two at a pause of their node.
Overload of the processors was not tried on purpose, though the machine had about three runnable threads for each core.

Both runs were repeated after the mends. The jumps brought 40 refusals, and no log was there twice after the recovery. Under the faults none was lost, doubled or early, and four were refused for their time, all at a jump ahead.

In the simulation a stamp that waits up to 20 s is not found to lag under such faults (`a_right_stamp_is_not_found_to_lag`).

A third engineer read the upload's wait for the check, ran nothing, and found no fault.
The limits on a write's wait are kept outside the flush, in `Ingester::write`, so they hold whichever step is slow. A call to a leader that is replaced ends at once.
While it waits, a flush has no lock and no encoder, and each batch has a task of its own, so nothing can deadlock. Another batch waits only for ids that this one holds, which lapse within 3 s.
If no leader confirms, the batch keeps its memory for up to 24 s, much as when its commit finds none, and those of its requests that rely on no clock wait with the rest.
