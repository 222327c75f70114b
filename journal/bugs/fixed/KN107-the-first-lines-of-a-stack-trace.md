# KN107: The first lines of one stack trace can be doubled or left out

- **State:** ended by a redesign
- **Test:** `cli::follow::stack_traces::no_history_of_lost_states_copies_and_runs_side_by_side_loses_or_doubles_a_line`, and `tests::joined_lines` in the crate `ingest`
- **Caused by a fix:** [joined stack traces](../../stack-traces.md)

A trace had the uid of its last line, so two readings that ended it at different lines gave different logs. `--state-dir` remembered where a run had ended one.
The first lines were stored again if that folder was lost, from a copy that ended within the trace, or if two runs read the file while the trace was written. A follower that restarted within a trace of over 256 KiB stored some of its lines again too.
They were left out if the folder was lost after an interrupted run of release 0.3 had stored only the trace's end.

**Outcome.** [Each line has its own id again](../../an-id-for-each-line.md), as in release 0.3, and the node joins those that are new.
