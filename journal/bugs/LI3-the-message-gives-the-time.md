# LI3: A number or a date in the message becomes the time

- **State:** proved: no fix is possible for what is left, and [a rule](../../docs/parsing.md#what-one-line-cannot-show) states it
- **Found by:** a tester of c796b1d
- **Test:** in `stratum-logparse`, `tests::a_number_or_a_date_of_the_message_is_not_the_time`; the limit: `tests::doubts::a_time_in_the_layout_of_a_file_without_levels_is_obeyed`

## How it showed
`dd`'s `1073741824 bytes` was January 2004, so it and the lines after it were refused. `11:00:00 +12025550123` had the offset +12:02. A date after Chinese or Russian words was the line's time. A header of about 100 bytes lost its zone to the limit of 128.

## Cause
Each line was read alone, by patterns that could match part of a field, and every character but a Latin letter passed for punctuation.

## Fix
A time and its offset are whole fields (`reading::stamp`, `reading::zone`), and no field is cut short (`a_long_header_cuts_off_no_zone_and_no_level`). `reading::layout` counts some hundred lines before it judges any. A guess counts only where most lines have it, and only if the node accepts that time, which it says in the header `Stratum-Age-Max` (`cli::reading::a_bare_number_is_a_time_only_if_the_node_accepts_it`).

## Cost
Lines that begin with whole Unix seconds from before the retention are stored at their arrival and counted as unread, where they were refused: they cannot be told from ids. A load waits for a busy node before it reads.

## Still open
A listing whose lines begin with a date is taken for logs if the file's own times are spelt alike and its lines have no levels, unless a size or a comma follows each date, as in `aws s3 ls` (`a_listing_in_the_layout_of_a_file_without_levels_is_known_by_its_column_of_sizes`). Its lines are stored at those dates, or refused and counted.
The same bytes are a log whose clock was wrong for a while, whose stated times must be obeyed. With levels it is told apart, unless it is most of the file and no line with a level follows within some hundred lines.

## Upgrade
c796b1d loaded 661 files: the first 700 lines of real logs in many formats, and each line of the table of layouts. The new build loaded them twice into the same store, with the same notes. There were 34,623 rows before and after. A later run with 675 files went from 34,707 to 34,708, by one line that c796b1d had refused.

## Review
A second engineer compared 700 random mixtures of layouts with c796b1d, and found that [one `ERROR` got expired lines stored as new](fixed/N-one-error-stores-expired-lines-as-new.md).
Another found that the narrowed `known_issue_` test loses nothing, since its former lines are now in a test that passes. But [messages that begin with numbers could lose their times](fixed/N-the-second-pass-misreads-lines.md).
A tester of 831e09a found [four more ways](fixed/N-a-message-moves-its-line.md) for a message to give the time.

## How it ended
The proof was checked again and holds. Its test now asserts the side that is taken.
