# PG6: After 64 changes of the rules, nothing is dropped any more

- **State:** fixed
- **Test:** `state::rules::tests::a_rule_drops_its_rows_however_often_others_change`, `state::rules::tests::there_is_room_to_undo_a_change`

Independent testing made 66 changes, a grace period apart. Expiry then stopped, in silence, for the longest retention.

**Cause.** Each past policy kept its floors until the store's own retention passed them. To bound those, no new floor was set beyond 64.

**Fix.** Floors always rise. A past policy is forgotten once later floors together cover its own. `Selector::may_match` decides that by cases on the terms, and says "it may" if there are too many. Equal selectors alone would not do, since the default class differs with each change.
At first a floor was compared only with the eight latest. The first test showed that under a change a second those all spare the same services, so nothing was forgotten and the 273rd change was refused. Its successor now counts too.
The bound is now on changes: with 256 floors that nothing covers, one that shortens a retention is refused, and one that only lengthens is still taken.

The unit tests need the new code, so they were not seen to fail. The outside script failed before and holds now.
