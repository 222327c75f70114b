# N: A node that is stale for a moment gives a 503 for a trace that it lacks

- **State:** fixed
- **Test:** in `query`, `tests::lease::a_stale_look_up_that_finds_nothing_waits_for_the_leader`, which was not run without the fix
- **Caused by a fix:** that of CV30

## How it showed
The checker's `overload` [broke `HonestCause`](../N-acks-fall-under-overload.md#after-queries-lost-their-niceness), and [a review](../../changed-tests-since-0.2.md) found the promise weakened: a query gets a 503 only once no leader has answered for 15 s.

## Cause
A stale node may not say that a trace does not exist. It gave a 503 at once, even if the leader was only busy, or a takeover was under way.

## Fix
A look-up or a search of traces that finds nothing in a stale snapshot runs again on a fresh one, and waits for that as Flight SQL does. It gets the 503 once the node's calls have failed for 15 s, or a 504 if its deadline comes first.

## Cost
In the first 15 s of an outage of the leader, such a request waits. While clocks disagree, an empty answer that is marked stale is worked out twice, and is still a 503.
