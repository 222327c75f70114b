# TW5: A large backlog of alerts makes every purge time out

- **State:** fixed
- **Test:** `tests::delivery::a_purge_reads_many_backlogs_at_once`
- **Caused by a fix:** [the backlogs in the bucket](../N-a-dead-receiver-blocks-the-others.md)

## How it showed
Independent testing let 448 backlogs pile up, with `--query-timeout-max 10s`. Every purge of the tenant got a 504 before it began.

## Cause
It read them one after another.

## Fix
It reads 64 at once. Their alerts are in no shard and the value is never stored, so the request itself must read them all. At 30 ms each, the default timeout now lasts for over half a million objects, which are 50 million refused alerts.

## Cost
None.

## Checks
The test fails on 9b607ce3.
