# KN77: True retries are counted as rejected after the id window

- **State:** fixed
- **Test:** `selection::tests::by_rows::the_id_window_changes_neither_what_is_stored_nor_any_reply` in `stratum-dedup`

Independent testing found it: a late piece of a block that was not in time order, or one under a key, got a `partial_success` where a plain 200 is promised.

Rows could not show that the match was certain. The ids that can [now last](../../lasting-pairs.md). The test compares whole replies. It failed before, and passes now.
