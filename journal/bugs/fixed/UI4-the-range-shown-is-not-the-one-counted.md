# UI4: The range that is shown is not the one counted

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `web/e2e/figures.test.ts`; `web/src/overview/counts.test.ts`. The browser's tests were seen to fail on c796b1d

## How it showed
Services counted up to an hour beyond a typed end, and did not say so. Live dropped the first rows of a range with a fixed start. In the hour that a clock repeats, Apply moved a range by an hour.

## Cause
Services let the server round typed bounds. Live slid every range. The picker wrote both ends without an offset and read them back.

## Fix
Services rounds only a relative range, and shows the answer's bounds. Live slides only a relative start; otherwise it adds bars, and merges them once they are many. The picker writes the offset where a time is ambiguous, and keeps an end that was left alone.

## Review
A second engineer read the change and ran its tests with answers delayed at random, and found nothing.
