# WT11: The loader's sweep excuses more doubles

- **State:** fixed
- **Test:** `ingest::file_identity::tests::sweep::no_history_loses_a_line_or_doubles_one_that_could_not_recur`

Found by a review of the tests. Any number of histories could double lines that are in doubt. The sweep now fails if more of its 120 do than today's 56. On tmpfs 49 do.
