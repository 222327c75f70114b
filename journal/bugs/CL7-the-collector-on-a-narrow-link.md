# CL7: The Collector never drains over a narrow link

- **State:** partly fixed
- **Found by:** a tester of c796b1d
- **Test:** `go::collector::outages::a_backlog_is_neither_joined_nor_sent_all_at_once`; open: `known_issue_a_link_that_cannot_carry_what_is_in_flight_never_drains`

## How it showed
After an outage 256 requests shared a link of 1 Mbit/s. None arrived within its 30 s, and each began again, for ever.

## Cause
The Collector sends a fixed number of requests at once, and gives each a total time.

## Fix
Programs have 64 in flight, for 60 s, which needs an eighth of the link. The case was run again, and holds.

## Cost
See [CL4](CL4-the-collector-loses-its-queue.md).

## Still open
A link that cannot carry what is in flight in 60 s still never drains. The Collector has no setting that gives up on silence, or that sends fewer requests when they time out. Lower `num_consumers` there.

## Review
A second engineer only read the settings.
