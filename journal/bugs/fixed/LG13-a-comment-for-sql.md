# LG13: A search by many traces shows a comment as its SQL

- **State:** fixed
- **Test:** `search_relations::a_server_is_under_the_client_that_has_its_id_in_the_sql_too`

Independent testing found it. With 4,000 matching traces, `sql` and `predicate` were only a comment.

**Cause.** A relation was shown as its list of ids, which was dropped beyond 128 KiB.

**Fix.** Beyond that it is shown as a subquery over the same spans, which for `under:` is recursive. A short list stays, since the index can look it up.

**Cost.** The subquery of `under:` holds all the spans of the range, so on a large one SQL may run out of time where the search did not.

The test fails against the server of 040acfe7 and passes now, and the script that first showed the bug holds.
