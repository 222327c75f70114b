# CV19: With keys alone, a purge has no author

- **State:** partly fixed
- **Test:** `access::audit::with_keys_alone_each_change_has_its_author_and_no_query_writes`; open: `known_issue_a_shorter_retention_shortens_the_trail`

## How it showed
Independent testing read it in the manual. The trail was off without sign-on, since it makes queries write a file every 5 s. So at the defaults nobody could tell who had purged records or shortened the retention.

## Fix
That reason holds only for queries. With `--keys`, changes are always recorded, and `--audit` adds the rest. A node that has no event in hand stops as quickly as before.

## Cost
A change waits for the ack of its event, and for 5 s where no node ingests.

## What is left
Shortening the retention of the *whole* store shortens the trail with it. That destroys every other record of that time too, so it cannot be done unseen. The cure is a retention of the trail's own, which a store without rules has no place for: the rule for `_audit` would have to exist in every store, and keep its longest past value. It was not tried.

Without the fix the test was still waiting for its events when it was stopped, after 45 s.

## Why a lasting rule for `_audit` was turned down
It was judged from the code, and not built. The longest retention of any rule is the store's own: indexes, summaries and some ids are kept for it. With a rule that keeps its longest past value:

- A store that goes from 400 days to 7 would keep the words of its expired records in its indexes for 400 days. Release 0.3 promises that they go, so the cure for a loss would be a leak.
- One mistyped `10y` could never be taken back, and the trail names people. Any way to lower it is the same hole again.
- A leader of 0.3 takes such a rule for an operator's, and puts its own in front.

An administrator cannot remove an event without removing every record of that age, in every tenant, and waiting out the grace period. A real cure is a floor for each tenant in the timeline, with a retention that only a flag sets. Until then, a trail that must outlast its administrators has to be exported.
