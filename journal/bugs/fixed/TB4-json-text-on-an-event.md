# TB4: A JSON text is no map on an event, a link or a scope

- **State:** fixed
- **Test:** `search_fields::json_text_is_a_map_or_a_list_on_an_event_too`, `condition::tests::a_member_is_not_looked_up_by_a_token_that_an_escape_may_touch`

Independent testing found it. `events.order.state:declined` missed an event whose `order` was the text `{"state":"declined"}`.

**Cause.** Those columns are JSON themselves, and a path never entered a string.

**Fix.** At any depth, a string that is a list or a map counts as one. It still matches as the text that it is.

**Cost.** Within such a string an escape is escaped twice, and the index decodes only once. So a member is no longer looked up by an id that directly follows a character which an encoder may escape, such as a line break, `<` or `=`.

The test fails against the server of 040acfe7 and passes now, and the script that first showed the bug holds.
