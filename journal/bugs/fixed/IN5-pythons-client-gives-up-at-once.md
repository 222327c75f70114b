# IN5: Python's client for Elasticsearch, set up as the manual says, gives up at once

- **State:** fixed
- **Test:** `shippers::elasticsearchs_client_loses_nothing_that_was_refused`

Found by independent testing. It spent its 100 retries in under a second.

**Cause.** It does not pause unless it is given a backoff. The test had settings of its own, with a thousand times the retries.

**Fix.** The manual's settings have a backoff, and the test's program evaluates the manual's own text.

The test failed before the fix and passes after it. So does the script that first showed the bug.
