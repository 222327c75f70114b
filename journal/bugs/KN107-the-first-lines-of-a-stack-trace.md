# KN107: The first lines of one stack trace can be doubled or left out

- **State:** open
- **Test:** none

This came with [joined stack traces](../stack-traces.md). A trace has the uid of its last line, so two readings that end it at different lines give different logs. `--state-dir` remembers where a run ended one.
The first lines are stored again if that folder is lost, from a copy that ends within the trace, or if two runs read the file while the trace is written. They are left out if the folder is lost after an interrupted run had stored only the trace's end.
