# N: A leader whose clock stays ahead rejects records after the bucket's is set right

- **State:** fixed
- **Test:** `simulation::suspension::a_node_whose_clock_sides_with_the_buckets_rejects_nothing_by_the_leaders` and `a_leader_that_stays_ahead_rejects_no_record_after_the_buckets_clock_is_set_right`, which failed on c796b1d; `a_leader_that_stays_ahead_knows_which_hidden_records_may_be_current` and `accidents::present::an_answer_is_stale_if_only_one_of_two_clocks_hides_some_of_its_records`

## How it showed
In the review of [another fix](N-too-old-while-the-clock-is-behind.md), which caused it. A store with a retention of 30 days was created while the bucket's clock and the leader's were both 40 days ahead, so it rejected current logs as too old.
The bucket's clock was then set right, and the leader's was not. 646a48f answered the next logs with a 503, so their senders kept them. With that fix they still got a 200 that rejected them.

## Cause
The bucket's clock has gone back, and all three of the leader's other times are later, so they outvote it. They are wrong, since two of them were taken from the bucket and the leader while both were ahead.

## Fix
While the bucket's clock is outvoted, a record is rejected for good only if it is too old by the bucket's too (`catalog/src/catalog/clock.rs`). A request with any other record that seems too old gets a 503, which says to set the clocks right.
A first fix went by the ingester's own clock, which left the loss on any node that was as far ahead as the leader.

No rule can both spare those records and reject an old one while the bucket's clock is behind. Take a store on one node. In one run all is right until the bucket's clock goes back by 40 days, and a log of 40 days ago arrives.
In the other, both clocks are 40 days ahead from the start until the bucket's is set right, and a current log arrives. Every reading of every clock and the log's time are the same in both.
So two tests that demanded the rejection now demand that the log is not stored.

For the same reason stored records stay hidden by the later time, though none is dropped by it: to show them would show expired records in the first run. But no answer lacks them in silence.
One whose range has a file with rows that only the later time hides says `"stale": true`, and Flight SQL ends with an error (`query/src/present.rs`). The same holds while the bucket's clock alone is ahead and has been believed.

## Cost
While the bucket's clock is behind, a request with a record that is beyond the retention by no more than that gets a 503, and answers that reach back to such records are stale.
Both last until the clocks agree, or the grace has passed.

## Review of the first fix
Another engineer sent logs of five ages to an ingester under seven mixes of wrong clocks, on real nodes. With the leader 40 or 400 days ahead and the bucket set right, an ingester whose clock was right or behind gave a 503 for each log within the retention.
With only the bucket behind, or an ingester too, those logs were stored, and were there once the clocks were right. The open case shows in proportion: with an ingester 5 days ahead as well, a log of 29 days was rejected.

## Review of the last fix
A second engineer found that the two changed tests no longer asked for any rejection. They now also demand it for a log that is too old by the bucket's clock as well, and the one on real nodes counts what was stored.
Another set the bucket's clock back under a real node. Searches, histograms, fields, patterns and Jaeger's traces were stale, but [not a search for a trace's id](N-a-trace-lacks-disputed-records.md).
