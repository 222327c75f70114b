# XG3: Some crashes count as the rest of an earlier stack

- **State:** open
- **Test:** `logparse::tests::stack_traces::known_issue_some_crashes_are_taken_for_the_rest_of_an_earlier_stack`

This is what [the fix](fixed/XG3-a-crash-after-an-earlier-stack-has-no-level.md) left. Python's syntax error and Go's `goroutine 7 [running]:` begin with a line that could continue a stack. If their writer's last log had one, they join it, or after a pause are a log without a level. Only a runtime's times, 30 s apart, show that they are new.

**No fix has been built.** A follower could tell the parser how long its file stood still. The text alone cannot decide, since an exception's message may quote frames.
