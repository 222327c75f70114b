# AX6: Long requests push other people's events out of a healthy trail

- **State:** fixed
- **Test:** `access::audit::a_flood_of_long_requests_costs_nobody_an_event`, `queue::tests::a_flood_takes_only_its_own_share_and_loses_only_its_own_queries`

## How it showed
Independent testing found it. One key that sent searches of 40 kB made the node drop a third of another tenant's events.

## Cause
All callers shared one queue, which dropped the newest event whenever it was full, outage or not.

## Fix
The queue has a lane for each subject. While events can be stored, none is dropped: a request waits until its subject has under 1 MiB queued. In an outage, which is 10 s without progress, requests go on, and the subject with most loses its newest.
A 429 beyond the share was turned down: a dashboard's one key would then fail in an outage, where the manual promises that queries go on.

## Cost
A flood is slowed to the speed at which its events are stored.

## Checks
The test had 19 events for 36 answers before the fix. The outside script fails before and holds after.
