# U05: After a folder's clock steps back, logs without a time are stamped ahead of `now`

- **State:** fixed
- **Test:** `accidents::present::a_range_that_ends_now_finds_logs_that_were_stamped_by_a_later_clock`, `simulation::suspension::no_log_is_stamped_after_the_present_once_every_clock_has_stepped_back`

## How it showed

A real node on a folder had its wall clock and its files' times set back by 30 minutes. A log without a time, sent 70 s later, was stamped 30 minutes after `now()`.
A search from `now-15m` to `now` was an empty 200. The same search without `to` found the log, and so did SQL's `time > now() - interval '15 minutes'`.

The lead's other half is not reproduced: a run with conditions that came and went once logged "panicked" twice. Its logs were not kept, and it was not repeated.

## Cause

When the bucket's clock goes back by over five minutes, the cluster keeps its own time for the grace, and stamps logs by the later of the two so that none expires early.
A query's `now` follows the node's clock where the bucket's agrees with it, and on a folder the two are one clock.

## Fix

No single `now` is right. Stamping by the machine's clock would lose those logs if it is wrongly set back by more than the retention, and taking the later time for `now` would hide every log
that states the machine's time. So the catalog gives two times, the likeliest and the latest that a log may be stamped with (`query/src/present.rs`). If the tenant has records between them:

- A search that ends at `now`, and Jaeger's dependencies, end at the later time and still start from the earlier. The reply gives those bounds.
- Any other answer whose range may end near `now` is marked stale: a search to `now-1m`, or SQL that uses `now()` other than in `time > now() - …`. SQL has one `now()`, which cannot be both.

That also covers a bucket whose clock is ahead, which stamps logs in the same way.

## Cost

Nothing while the clocks agree. While they do not, and such records exist, "the last 15 minutes" spans more than that, and Flight SQL, which cannot say that an answer is stale, refuses a statement whose range may end at `now()`.
The test for that reads the statement's words, so it also flags some that miss nothing.

## Review

A second engineer ran both tests, the first of which steps a real node's clock and its bucket's back together. The search to `now` finds the log. A search to `now-1s` and SQL's `BETWEEN … AND now()` still miss it, and are marked stale.
The first case was not repeated on a real folder. With a real leader or follower whose clock was 30 or 200 s ahead or behind, no answer to `now` was marked stale or missed a log.
