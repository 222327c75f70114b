# N: A late record with a uid is doubled in a request that has no id

- **State:** fixed
- **Test:** `selection::tests::by_rows::the_id_window_changes_neither_what_is_stored_nor_any_reply` in `stratum-dedup`

That test found it in its 60th case. On the inputs that keep what is in doubt, a request with a named record and another log has no id of its own. Its rows were then never sought, though the named record's id could have expired or been lost.
They are now sought if any part has an id. The test failed before, and passes now.
