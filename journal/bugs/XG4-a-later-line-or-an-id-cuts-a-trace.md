# XG4: Another container's later line, or an id on each line, cuts a stack trace

- **State:** open
- **Test:** `logparse::tests::stack_traces::known_issue_a_later_line_of_another_writer_cuts_a_trace`

This is what [the fix](fixed/XG4-a-shippers-second-time-cuts-traces.md) left, and the fix of WF1 caused both. In a shipper's archive, a line of another container that is over a second later closes a trace, whose rest has no level. And a member such as `seq` or `_id` gives each line a writer of its own. Release 0.4 joined those.

**No fix has been built.** The later line is what releases a followed crash while the other stream stays busy. To ignore unknown members would drop their values from the joined lines, and could join two containers.
