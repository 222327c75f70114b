# Throttling within a 200, and a first start in a crowded bucket

## VA13: throttling within a 200

S3 can answer `DeleteObjects` with a 200 that says `SlowDown`, as the whole body or for single keys. Our check for a gateway's page dropped the body of the first form, and the second is spelled `(code: SlowDown)` by the client. Both were retried as an outage, after 10 ms.

Letting the body through to the client was the first idea. But that knows only two codes, and only for deletions. The check now quotes any body that has a `<Code>`, as it did for a 404 and a 409, so uploads and listings are covered too.

## VA15: a first start beside 80,000 other objects

Before a node creates a store, it lists the folders above `--store` for a similar name. All pages together had the timeout of one first byte, at most 6 s, and a retry began again at the first page.

Each page now has its own timeout and retries. That alone would have a first start wait for hours beside a hundred million objects, so the search ends after 100 pages of each folder. It is a courtesy against typos, and what it misses is an empty store, which destroys nothing.

The tests of both failed before their fixes.
