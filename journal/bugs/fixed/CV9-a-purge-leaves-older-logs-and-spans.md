# CV9: A purge says `erased`, and leaves older logs and all spans

- **State:** fixed
- **Test:** `removal::purges::no_default_leaves_a_match_behind`

Independent testing followed the guide to purge a card number, and found it in a span afterwards. Over HTTP, a log of two hours ago stayed too.

**Cause.** A purge had a search's defaults: logs, and the last hour.

**Fix.** For each of the two fields that a request leaves out, the node looks in the same snapshot for a match that the default would spare. If there is one, the purge is refused and says what to add. `stratum purge --logs --spans` takes both, as the guide now does, and the page does by default.

Wider defaults were turned down, since an existing script would then delete more.

**Cost.** A request without those fields searches all of time, until the first match.

The test fails on 0.2.0. The outside script failed before and holds now.
