# KN107: The first lines of one stack trace can be doubled or left out

- **State:** open
- **Test:** `known_issue_without_the_state_the_start_of_a_divided_stack_trace_is_stored_again`, `known_issue_a_restart_within_a_stack_trace_of_over_256_kib_stores_lines_again`

This came with [joined stack traces](../stack-traces.md). A trace has the uid of its last line, so two readings that end it at different lines give different logs. `--state-dir` remembers where a run ended one.
The first lines are stored again if that folder is lost, from a copy that ends within the trace, or if two runs read the file while the trace is written. A follower that restarts within a trace of over 256 KiB stores some of its lines again too.

They were also left out if the folder was lost after an interrupted run had stored only the trace's end. [The rest now waits for its start](../stack-traces.md#the-rest-waits-for-its-start). That loss remains only for lines that were sent one by one, by release 0.3 or in the first run on a file that it last saw.
