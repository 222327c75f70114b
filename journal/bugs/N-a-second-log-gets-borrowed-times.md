# A second log in one stream may get borrowed times

- **State:** proved: no fix is possible for what is left, and [a rule](../../docs/parsing.md#what-one-line-cannot-show) states it
- **Found by:** a tester of the fix of LI3
- **Test:** in `stratum-logparse`, `tests::mixtures::a_second_log_in_one_stream_keeps_its_times` and `a_lone_late_line_keeps_its_time_if_its_header_is_a_logs`; the limit: `tests::doubts::lines_that_may_be_quoted_are_kept_at_the_time_before_them_and_counted`

## How it showed
In `cat a.log b.log | stratum ingest`, `b.log` had another layout, with no level after its times. Its lines got the time of the line before, and were counted as unread, if they were from before the retention, were only one or two, or began with whole Unix seconds or another number. c796b1d obeyed their times.

## Cause
`reading::layout` doubts a time in a layout that the file has not shown, and never lets such a time get a line refused.

## Fix
Lines are another log if they are in the order of their times, are no table, and the first log does not resume after them. Three of them are obeyed even if the node refuses them. Fewer are obeyed if it accepts them, and so are three bare Unix times.

A reviewer found that one line in another layout got a borrowed time if it was over a minute late. It now keeps its own, up to a day away, if its header is a log's: it has a level, or is an access log's or syslog's.

## Cost
Three or more expired dates in order, with words after them, that a program prints at the very end of its log are refused and counted, as on c796b1d. A later load of the file stores them, once the log has gone on.

## Still open
One or two expired lines, or expired bare Unix times, get the time of the line before, and are counted. The same text is a date or an id that the first program printed, which [LI3](LI3-the-message-gives-the-time.md) must not lose. Files that are named one by one are each read by their own layout.

So do up to 4,096 lines without levels between two logs of another layout, if they are over a day from those. They look like a listing, after which the log resumes. c796b1d obeyed their times, and 831e09a did where they crossed a 512th line.

So do one or two such lines that are over a minute late. They are the same text as [a date that a message quotes](fixed/N-a-message-moves-its-line.md), which would move the rest of that message.

## Review
A second engineer found that the narrowed `known_issue_` test loses nothing, since its former lines are now in `a_second_log_in_one_stream_keeps_its_times`.
In return, three or more expired dates in order that a program prints at the very end of its log are refused, as by c796b1d.

## How it ended
The proof was checked again and holds. Its test now asserts the side that is taken.
