# A second log in one stream may get borrowed times

- **State:** open
- **Found by:** a tester of the fix of LI3
- **Test:** `ingest::reading::tests::known_issue_an_expired_log_after_another_in_one_stream_gets_a_borrowed_time`

## How it showed
In `cat a.log b.log | stratum ingest`, `b.log` had another layout, with no level after its times. Its lines got the time of the line before, and were counted as unread, if they were from before the retention, were only one or two, or began with whole Unix seconds or another number. c796b1d obeyed their times.

## Cause
`reading::layout` doubts a time in a layout that the file has not shown, and never lets such a time get a line refused.

## Still open
The same text is a listing that the first program printed, whose lines c796b1d lost ([LI3](LI3-the-message-gives-the-time.md)). A line with a borrowed time and a notice is the lesser harm. Files that are named one by one are each read by their own layout.
