# UI7: Links and exports differ from what they stand beside

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `web/e2e/clicks.test.ts`. The browser's tests were seen to fail on c796b1d

## How it showed
An endpoint's link added the service's outgoing calls of the same name. "Open in SQL" dropped `stats`. A trace's CSV left out the parent of a span whose parent was not stored.

## Cause
Each was built apart from the request that gave the figure.

## Fix
The links of Services' figures carry that request's filters and resolved bounds, and are not rounded again. "Open in SQL" takes the statement of the answer that is shown. The CSV has the span's own `parent_span_id`.

## Review
A second engineer read the change and ran its tests with answers delayed at random, and found nothing.
