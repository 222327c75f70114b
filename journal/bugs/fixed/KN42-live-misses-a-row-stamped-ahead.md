# KN42: Live does not count a row that is stamped ahead, and an empty key finds nothing

- **State:** fixed
- **Test:** `web/e2e/times.test.ts`: "Live counts a row that a fast clock has stamped ahead"; `web/e2e/omissions.test.ts`: "a member that no search can name offers no filter"

Both were left open by earlier [testing of the web UI](../../testing-web.md).

**The count.** The live histogram grew only up to the present, and dropped arrivals beyond its last bar. It now grows to the latest arrival, while its start still follows the present.

**The key.** In a path, an empty last key means the map itself, so the click's filter was of something else. A last key of `*` has the same fault. Such a member is now shown without the buttons that filter.
A way to name it would have changed the search language for a very rare key. The whole map can still be filtered by.

The tests failed in Chromium before the fix, and pass after it.
