# WS9: Usage does not put the dearest service first

- **State:** fixed
- **Test:** `web/e2e/costs.test.ts`: "the service that costs most comes first, with its share of the cost"

Independent testing found the service with 60% of the cost in fourth place, with "Share 10%". Beyond 200 services it might not have been listed.

**Cause.** The order and the share were of bytes. Those were in step with the cost until retention rules came.

**Fix.** The page orders by cost before it cuts the list, and its share is of the cost and is headed so. The API's order is still by bytes, and it still picks a service's 100 patterns without regard to their cost.

The test failed in Chromium before the fix, and passes after it.
