# TY5: A bulk request with its index in the path is a 404 at the manual's address

- **State:** fixed
- **Test:** `inputs::tests::an_index_may_follow_the_address_for_shippers_that_ask_for_the_version`, `shippers::an_index_may_have_the_name_of_a_page_of_the_web_ui`

Found by independent testing. A client that asks for the version needs the address `/elasticsearch/`, and then had no path with an index. Release 0.2 does the same.

**Fix.** `/elasticsearch/{index}/_bulk` is served. The test was written with the fix.

**Still open.** `/trace/_bulk` is a 405, since the web UI's `/trace/{id}` outranks `/{index}/_bulk`. The new path takes that index too, and so does an action's `_index`.

## Outcome

`/trace/_bulk` is a route of its own, which outranks the web UI's.
