# WU1: A click or a link passes a stale answer on as complete

- **State:** fixed
- **Test:** `web/e2e/stale.test.ts`

Found by independent testing, in a browser. A node that was cut off said "5 logs" and "Stale result". A click on a value, "Open in SQL" or a copied link then said 5 without a warning, where there were 25.

**Cause.** The server never calls an answer stale if the request names its snapshot, and it cannot know how that snapshot was taken. The page passed on the number alone, in about ten places.

**Fix.** In the web UI a snapshot is a name, `41` or `41-stale`, and no longer a number (`web/src/api/snapshot.ts`). One function makes it and takes it apart, so whatever passes a snapshot on passes the warning on, and the type checker finds any place that does not.

| turned down | why |
|---|---|
| A further parameter in the address | Each of those ten places could forget to carry it, or to drop it |
| No snapshot in the links of a stale answer | A click would no longer find the rows that its figure counts, and the histogram and exports still need the mark |

The test marks replies as a cut-off node does. It does not cut a node off.
