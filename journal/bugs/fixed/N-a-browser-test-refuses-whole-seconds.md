# A test of the heat map fails when a span takes whole seconds

- **State:** fixed
- **Test:** `web/e2e/demo.test.ts`: "a slow region of the heat map names its cause, and lists its spans"

## How it showed
It failed in one of two runs of the browser tests. The first listed span took `2 s`, rightly within the chosen band of 1.5 to 5 s.

## Cause
The test was wrong. Its pattern for a duration of 1 to 10 s asked for decimals, which 2.00 s is shown without. Which span comes first differs between runs.

## Fix
The decimals are optional. The pattern still takes only 1 to 10 s, and no longer a leading 0. The product is unchanged.
