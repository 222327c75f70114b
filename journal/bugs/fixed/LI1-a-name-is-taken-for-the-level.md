# LI1: A thread's name is taken for the level, and a level in colour is not read

- **State:** fixed
- **Found by:** an outside tester, finding 3; it repeated on c796b1d. Colours and URLs: a tester of c796b1d
- **Test:** `ingest::reading::tests::the_common_layouts_are_read_rightly`. Such lines are misread by the command of c796b1d, as `outside-3-ingest-takes-a-threads-name-for-the-level` and `ingest-misses-a-level-in-colour` show.

## How it showed
`[config-watcher-1] ERROR` was stored as DEBUG, and `GET /alerts?level=critical` as FATAL. `tracing`'s red `ERROR` had no level. So `level:error` missed errors.

## Cause
A regular expression searched the first 128 bytes for anything like a level: the letters after any `[`, or any word in capitals. It knew nothing of fields, of colours, or of where the message begins.

## Fix
Colours are taken off, and the line is cut into whole fields (`reading::fields`). Only a field of the header can be the level (`reading::header`). Where one line leaves a doubt, as `[error] INFO` or `shop ERROR` do, the lines around it decide (`reading::layout`).

## Cost
A level in the middle of a sentence is no longer the line's. Rows that are stored keep their levels. If every line of a file has one word and then a level, as in `11:00:00 got ERROR`, the word is taken for a logger's name.

## Review
A second engineer compared 150 layouts and 400 real files with c796b1d, and found [levels that were no longer read](N-levels-that-were-read-are-missed.md).
