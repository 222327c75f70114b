# N: An ingester that was paused rejects records by a retention that has since been raised

- **State:** open
- **Test:** `retention::known_issue_an_ingester_that_was_paused_rejects_by_the_old_retention`

## How it showed
In a check from outside, seed 56014. An ingester was paused while the retention was 2 days, and that was then raised to 30. In its first 1.4 s awake it answered 17 logs of 5 days ago with a 200 that counted them as rejected.
Clients do not send such records again. 62a37f9 does the same.

## Cause
By the code, an ingester judges a record's age by the last heartbeat that it has, however old.

## Still open
No fix has been tried. A request with a record that seems too old could have the leader confirm the retention first, as one with [logs that state no time](N-a-frozen-node-stamps-logs-early.md) has it confirm the time, and get a 503 failing that.
