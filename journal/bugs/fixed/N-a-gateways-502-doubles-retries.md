# N: A gateway's 502 counts against stored ids, and retries are doubled

- **State:** fixed
- **Found by:** a tester of the fix of WR2, on real processes
- **Test:** `only_the_buckets_own_error_counts_against_an_object`. The case that showed the bug doubled 100 spans without the fix.

## How it showed
nginx stood before the bucket, and its reads of segments were reset for 35 s. A retry got a plain 200 after 21 s, and was stored twice.

## Cause
Only a broken connection and a gateway's 404 were known to say nothing of an object. Any other reply counted as the bucket's own error, and after 20 s of those a segment is passed over.

## Fix
A reply counts only if it has S3's `<Code>`, and is no 408, 429, 502, 503 or 504 (`store/src/error.rs`).

## Cost
If a store answers reads of one segment with a 503 for ever, writes whose ids it might hold are refused for ever.

## Review
A second engineer gave three real nodes 502s under whole and cut retries, with kills, pauses and an upgrade from c796b1d. Each record was stored once. [A page with a 200](N-a-maintenance-page-doubles-retries.md) still doubled them.
