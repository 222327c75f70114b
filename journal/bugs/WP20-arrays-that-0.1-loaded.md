# WP20: A JSON array, or a file whose lines end in CR alone, that release 0.1 loaded is stored again by a reload

- **State:** proved impossible once release 0.2 has taken the load state over; otherwise open
- **Test:** `ingest::file_identity::tests::upgrade::an_array_that_may_have_been_stored_as_text_has_a_log_for_each_object`

Found by a review of changed promises. Release 0.1 stored such a file as pieces of text. Since 0.2 each object or line is a log with a uid of its own, as its changelog says.

**Why the old reading is no cure.** The state has how long the file was when it was taken over from 0.1, and not how much 0.1 sent. A file that 0.1 stored whole, and one that grew after it and was stored by 0.2, leave the same record. The old reading doubles the second, and the new one the first. The old one would also store what 0.1 never sent as text without times or fields. Nothing was built.

**Outcome.** The state does not say which release loaded the array, so its objects are kept. The manual states that reading, and `an_array_that_may_have_been_stored_as_text_has_a_log_for_each_object` now asserts it.
