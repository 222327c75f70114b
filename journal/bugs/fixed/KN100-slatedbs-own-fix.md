# KN100: SlateDB's own fix for opening though fenced is not taken in yet

- **State:** same as NX16
- **Test:** `system::slate::tests::an_opening_that_is_fenced_during_its_replay_fails`

[The fault is cured](NX16-slatedb-opens-though-fenced.md) by a check of our own, so no user can meet it.

Cargo still cannot resolve 0.18.1, which needs a `slatedb-mirror` of that version. 0.19 was not tried: it would have to share a catalog with nodes of 0.2, and would only save that check.
