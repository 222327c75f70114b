# M09: Stored text commands the terminal through an error; other users can read the cache

- **State:** fixed
- **Test:** `cli::answers::stored_text_in_an_error_cannot_command_the_terminal`; `scratch::tests::no_other_user_can_look_inside`

## How it showed
A failed cast quoted the stored value, escapes and all, and `stratum sql` printed it. A starting node's cache files could be opened by any user in the moment before they were unlinked.

## Cause
Rows passed through `inert`, but a node's messages did not. The cache's folders took their mode from the umask.

## Fix
Every message from a node is made inert where it is read. The scratch folder and the cache's own are created with mode 0700.

## Cost
None.

## Review
A second engineer stored ESC, BEL, DEL and U+009B in every field, and printed them with `search`, `trace`, `patterns` and `sql`. `--json` passed on the last two, which JSON allows in a string, and some terminals take U+009B for ESC `[`.
They are now escaped: `cli::answers::stored_text_in_json_cannot_command_the_terminal`.
