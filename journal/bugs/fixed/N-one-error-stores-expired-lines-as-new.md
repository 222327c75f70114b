# One `ERROR` in a log without levels gets its expired lines stored as new

- **State:** fixed
- **Found by:** a tester of the fix of LI3
- **Test:** `ingest::reading::tests::a_rare_level_does_not_put_the_other_times_in_doubt`. The command misread such lines before the fix, against a real node.

## How it showed
A script's log of 90 days had one line with `ERROR`. Its 60 days from before the retention were stored at their arrival, where c796b1d refused them.

## Cause
Once any line of a layout had a level, those without were in doubt, as a listing's are. A time in doubt is dropped if the node would refuse it.

## Fix
Where a layout began without levels and has few, its times are obeyed, unless the log resumes after them (`reading::layout`).

## Cost
A second log that follows in another layout, without levels, is [still in doubt](../N-a-second-log-gets-borrowed-times.md). Its lines from before the retention get the time of the line before, and are counted as unread.
