# CV16: A rounded range that ends before now is not marked

- **State:** fixed
- **Test:** `search_corners::a_rounded_search_says_if_it_ends_early_and_never_does_so_for_an_id`

An independent reading of the journal and the manual listed it. Under load, a rounded search that ends `now` may end up to 55 s ago. Only its `to` showed that.

**Fix.** Such an answer has `ends_early`, and the web UI shows a warning for it. `stale` was turned down, since it tells people to try another node.

The test was not run against the earlier server, which has no such field.
