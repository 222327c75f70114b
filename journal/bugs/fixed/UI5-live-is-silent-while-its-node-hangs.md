# UI5: Live is silent while its node hangs

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `web/e2e/figures.test.ts`. The browser's tests were seen to fail on c796b1d

## How it showed
With its node paused, the live tail said "0 arrived" for as long as that lasted, and never asked again.

## Cause
No request had a deadline.

## Fix
Every request fails after 45 s without a byte. The tail then says so, and asks again with the same cursor.

## Review
A second engineer ran Live with a filter through a balancer over a new node and one of c796b1d. It showed each row once. Live [stopped for some pasted lines](N-a-pasted-line-stops-its-tail.md).
