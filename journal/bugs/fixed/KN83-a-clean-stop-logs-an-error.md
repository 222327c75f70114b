# KN83: A leader that stops cleanly may log an error

- **State:** fixed
- **Test:** `accidents::folder::a_leader_that_is_stopped_logs_no_error`

Independent testing saw `background task failed to clean up on shutdown` after a SIGTERM. Nothing was lost.

A leader gives up its right to write before it closes SlateDB, whose last flush is then refused. That is meant. SlateDB's dispatcher logs three errors, all of a task's end, and a failure that matters also closes the database and so reaches the catalog, which logs it. A node's default filter now leaves the dispatcher out, as the commands' already did. The test was seen to fail without that.

Two other false alarms were listed with this one. Each was seen once, and they remain [leads](../../leads.md).
