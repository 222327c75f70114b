# UI6: "Around it" shows other lines, backwards

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `web/e2e/clicks.test.ts`; `web/src/explore/around.test.ts`. The browser's tests were seen to fail on c796b1d

## How it showed
Lines that shared a time were listed backwards before the row. On a busy second neither the row nor its neighbours were shown.

## Cause
It took 40 rows each way from the row's time, and reversed the earlier ones. Rows of one time are in the same order whichever way a search goes, and the 40 need not reach the row.

## Fix
It reads the row's own time whole, finds the row there, and goes outward on one snapshot. A time that the earlier page may have cut is read whole too. The order is that of a search for the oldest first. The store does not know in which order rows of one time were written, and the panel says so, as it does if over 10,000 share one.

## Review
A second engineer checked that the filters of service and host give exactly a row's process, for empty, long and odd names, and found nothing.
