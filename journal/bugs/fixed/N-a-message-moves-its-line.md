# N: A quoted date, a listing or a word like a zone moves lines by hours, or gets them refused

- **State:** fixed
- **Found by:** a tester of 831e09a
- **Test:** `ingest::reading::tests::a_listing_stays_in_place_wherever_it_lies`, `a_date_that_a_message_quotes_moves_no_line`, `a_message_may_begin_as_a_zone_does`, `one_quoted_date_gives_its_time_to_no_other_line`

## How it showed

| in a log with its own layout | cause | now |
|---|---|---|
| `Date: …` in a dump of headers moved the rest of the message by up to a day | any time within a day fitted, for the sake of programs in other zones | where the log resumes it must fit within a minute, differ by just a zone's offset, or be one of several in order |
| A listing of old dates was refused if it reached a multiple of 512 lines, was long, came often, or a pipe paused after it | the end of a batch passed for the end of the log, and 512 lines made any layout the file's own | such lines wait for the log to resume, up to 4,096. A pause gets none refused |
| `12:10:40 MSK broker reconnected`, or a reading of `-10` | only four digits and a space were doubted as a zone | where most lines have no zone, a word is none if the line is four times nearer to the last without it |
| One old date among 1,000 logs without dates gave its time to all the rest, or got them refused | with no times around it any time fitted, and one line with a level showed a layout | a layout of under three lines, or a table, is a stray among eight times as many logs. Alone, it counts only within a day of the file's last write |

The tester's four scripts failed on 831e09a, and pass.

## Cost
512 to 4,096 lines of another log without levels, over a day away, get borrowed times if the first log resumes after them. So do one or two such lines with levels. The command counts them.
Of 619 real sample logs, one line's time was read by 831e09a and is now borrowed.

## Review
A second engineer compared 27 mixed logs with 831e09a. Beside [the cost above](../N-a-second-log-gets-borrowed-times.md#still-open), a lone line in another layout that is minutes late gets a borrowed time, and one or two dated lines among undated ones lose theirs if the file is written a day later. The command counts them.
