# KN2: New logs under a reused key are dropped after the id window

- **State:** fixed
- **Test:** `selection::tests::by_rows::the_id_window_changes_neither_what_is_stored_nor_any_reply` in `stratum-dedup`

Independent testing found it, and it had stood as a known issue. A line was stored at 0 to 5 ms under a key. After the window, a request with that line at 0, 4 and 9 ms added one row, and `partial_success` counted two.

Rows stood in for the ids of pairs, and do not show which logs were neighbours. Those ids [now last](../../lasting-pairs.md), for about 38 bytes a log. That page has the options, and what is left.

The test and the outside script failed before, and pass now.
