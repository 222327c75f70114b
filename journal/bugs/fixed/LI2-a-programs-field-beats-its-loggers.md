# LI2: A program's JSON field beats its logger's, and its value is then nowhere

- **State:** fixed
- **Found by:** an outside tester, finding 10; it repeated on c796b1d. The time, host and message: a tester of c796b1d
- **Test:** `ingest::reading::tests::a_member_stays_unless_the_row_has_it_exactly`. Such lines are misread by the command of c796b1d, as `outside-10-ingest-takes-any-number-named-level-for-a-pino-level` and `ingest-prefers-a-programs-field-to-its-loggers` show.

## How it showed
`{"severity":"INFO","level":57}` was an ERROR without the 57. A line of zap's with a field `time` was stored at that time, or refused. One of pino's with a field `host` came from that host.

## Cause
Each of the row's columns took the first of a fixed list of names, and removed that member.

## Fix
The logger is recognised first, by all its members and their order, and its own names count (`reading::json`). A level in words beats a number, unless the line has all of pino's members, and a number is a level only beside the members of a logger that has such a scale. A member stays an attribute unless the row has it exactly.

## Cost
On a busy machine, 300,000 lines took the command 3.1 s of processor time, and 2.3 s before. Rows have more attributes: a numbered level, and a time with an offset or that is stored a nanosecond later. `severity_text` is the level as the line spells it.

## Review
A second engineer tried Go's slog and colliding members. No value was lost, but [some ties between loggers went wrong](N-levels-that-were-read-are-missed.md). The former test of a nested `service.name` is back.
