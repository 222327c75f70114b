# An independent test of alerts and saved things

It read the promises in docs/alerts.md and docs/dashboards.md, then the code, and put odd rules and documents to the demo. The checker gained `--alerts`.

## Found and fixed

| | how it was found |
|---|---|
| One search that ran out of time gave up every overdue window. So a pause during the catch-up after an outage lost its firings. A window now has three attempts | reading |
| A rule whose search took longer than `every` fell up to 1,000 windows behind, in silence | reading |
| All tenants shared eight places for searches, so one's slow rules held up the others'. This has no test | reading |
| Each alert held its labels and its rule's description whole. 5,000 alerts with 60 KB each are 300 MB, three times over | reading |
| A JSON list was saved as a dashboard | the demo |
| `no_data` on `count_if(level:fatal)` said "no data" whenever nothing was fatal | the demo |
| Every stored push to Loki's route was counted and logged as a dropped export, since its status is 204 | a test's log |

## What held

`stratum-lab check --alerts --rate 4000 --seed 1` ran once, with 28 faults and a webhook that refuses one notification in four. All 386 pulses that were acked in time fired, and all 858 readings of saved searches were right.
Of 30 writers who raced for one new name, one won. 30 who raced without a condition got 30 different revisions.

## Closed later

**A measure that is never a number,** such as `max(service)`, is null in every group, so its rule never fired. It cannot be refused when it is saved, since only the rows tell what a field holds.
The answer's `skipped` does tell: a rule now fails if its measure skipped values and no group has a number. Failing on every null was turned down. A field that only failures carry is absent while all is well, and that would wake somebody each quiet night.

**The sum of all rules' states had no bound.** An equal part for each rule would be simplest, but among 3,000 rules the one that groups by service could then hold about a hundred alerts, just when it is needed.
So a tenant's rules draw on one quota (`alerts::quota`), and one that finds no room says so. Histories are outside it, so the past never keeps out the present. A state that is taken over from another node is kept whole even beyond the quota, since dropping part of it would lose a notification.
