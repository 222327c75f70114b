# KN70: Small requests of many quiet services outrun the compactors

- **State:** partly fixed
- **Test:** `shedding::tests::small_requests_of_many_quiet_services_are_held_to_what_compactors_take`, which failed before as a `known_issue_`, and `quiet_services_are_spared_unless_they_are_too_much_by_themselves`; open: `known_issue_a_sudden_backlog_gets_in_before_it_is_felt`

## How it showed
[From reading](../admission.md#still-wrong), and then in the model of that test: 300 services of 500 records a second were all admitted, beside compactors that take 100,000. It was not run on real nodes, before or after.

## Cause
The fair rate never fell below 1,000 records a second for each service, however many services there were. So the debt had no bound, until the count of unmerged files refused everybody.

## Fix
If the live debt has been past its band for 30 s and still grows, then what is let in at the quiet rate is too much by itself. The fair rate then falls further with that growth: over its first 3 s for all but the small requests of quiet services, and over the next 6 s for those.
A debt that is merely large, as after a compactor's death, refuses no quiet service. A service's refused requests count towards whether it is quiet.

## Cost
A second map of services on each ingester, which is filled only by refusals.

## Still open
A sudden backlog is felt only once jobs queue, and most senders are then refused for about 20 s. [Two cures](../admission.md#a-slow-start-for-backlogs-gained-nothing) were tried and removed.
