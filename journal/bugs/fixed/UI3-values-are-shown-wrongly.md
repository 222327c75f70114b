# UI3: Values are shown in the wrong unit or zone, or rounded, and a parsed `time` crashes the view

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `web/e2e/figures.test.ts`; `web/e2e/clicks.test.ts`. The browser's tests were seen to fail on c796b1d

## How it showed
A log's `duration` of 250 was "250 ns". `time AT TIME ZONE 'Asia/Tokyo'` was moved by the browser's offset again. Large integers of `/table` and long decimals lost digits, in CSV too. `parse … as time` ended in a RangeError, and `as status` got no column.

## Cause
Units were guessed from a column's name, and parsed fields from a list of both tables' columns. Nothing told a timestamp without a zone from an instant. Only SQL's whole numbers were guarded against `JSON.parse`.

## Fix
Answers have `units`: `ns` for spans' durations, and `wall_clock`. With `qualify_parsed`, rows keep every column and have parsed fields as `parsed.x`. One function reads all answers, and keeps as text any number in a table that a double would change.

## Review
A second engineer tried 14 expressions of time in SQL, and 1,500 random values of spans against the server's text, and found nothing. A node of c796b1d still answers a parsed `time` in the way that stops the view.
