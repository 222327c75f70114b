# N: A thread's name or a label gives the level, and a number in the message costs the time

- **State:** fixed
- **Found by:** a tester of the fix of LI3
- **Test:** `ingest::reading::tests::messages_that_begin_with_numbers_keep_their_times_before_an_older_generation`, and three rows of the table of layouts

## How it showed
c796b1d and 79a50df read all of these rightly.

| the line | got | since | now |
|---|---|---|---|
| `[ERROR] [trace] Cart - failed` | `TRACE` | any field before `logger -` outranked the first | only a bare word does |
| `labels=alertname=Disk,severity=critical level=info` | `FATAL` | a comma parted pairs within a value | not after a further `=` |
| `<time> 6 jobs are done`, at the end of `app.log` in `cat app.log app.log.1` | the time of a line days before | it passed for a listing | it is none if it goes on from the last time, and the next is earlier |

## Fix
As in the last column. The tester's script failed on a real node before the fix, and passes with it.

## Cost
`[INFO] ERROR count - 0` is still read as Logback's `[thread] LEVEL logger - message`, unless other lines show otherwise.
