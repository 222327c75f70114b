# Alerts that miss nothing, with the bucket as the only state

**The problem.** 3,000 rules, every 30 s, within one core. No firing may be missed while any or all nodes die, and a rule that cannot be evaluated must say so.

## Evaluations are repeatable, so state is written seldom

Prometheus evaluates "now", so a missed evaluation is gone. Our windows end at the multiples of `every`, and the rows are still there. So the state need only say which window was judged last, and whoever comes next goes on from it.

| when the state is written | PUTs a month for 3,000 unlike rules (computed) | |
|---|--:|---|
| after each evaluation | $1,300 | |
| only at changes | nearly none | A new owner cannot tell a quiet week from a week in which nobody looked |
| **at changes, and after every 20 evaluations** | $65 | A new owner repeats up to 20 evaluations. Rules that share a search share one object, so 3,000 of those cost two cents |

Notifications go out before the state is written, and what a receiver has not confirmed is written with it. A crash between the two repeats a notification. The other order would send nothing during an outage of the bucket, which is when `StratumRuleFailed` matters.

Alertmanager says nothing of an alert that ends within its `group_wait`. One that began and ended during an outage is therefore sent with a minute to live.

## No lease

Each query node asks the others whether they have receivers, and rendezvous hashing over those that answer gives each group its owner. A node that reaches nobody takes every rule. Two owners repeat notifications, which Alertmanager
merges. A lease would prevent that, and would stop all alerts whenever the leader or the bucket was down. Hashing over the catalog's list of nodes was my first thought. It would have given rules to a node of the
last release, or to one that was started without `--alertmanager`, and those rules would have been silent.

## One search for many services

`service:cart level:error | stats count()` becomes `level:error | stats count() by service`, over the services that have such a rule. The text is cut, and then both are compiled and their predicates compared, since a
cut can change how its neighbours read. Steps after `stats`, and measures of attributes, are not shared: a `limit` sees other services' groups, and all the matches decide whether `took` holds numbers or durations.

On the demo's three nodes, with S3's latency and only 150,000 records, once: applying 3,000 such rules took 45 s. The cluster then used 0.11 cores, against 0.10 before. A burst of errors fired 30 s after its ack.
That says what the rules themselves cost. Their one search has not been timed at the true rate, nor its effect on the crowd.

`bench/alerts.py` repeats that with lifelike records, and a query node of its own. At 50,000 records a second, once, on 8eb1639b, that node used 0.095 cores for a minute without rules and 0.111 with them.
Six bursts fired 10, 35, 30, 24, 19 and 14 s after their acks. Two rehearsals on a busy machine, at 3,000 and 1,000 a second, gave 0.064 and 0.077 cores, then 0.050 and 0.044, and 12 to 38 s. So the rules' cost is near the noise.

## A group that vanishes

`count() by service` has no row for a service that is silent. Read literally, a rule for `below: 10` would *resolve* as the count fell from 1 to 0. So such rules remember the groups that they have seen, for a day. Remembering for ever would
leave an alert for each pod that was ever replaced.

## How it is checked

`no_firing_is_missed_whichever_nodes_and_receivers_are_down` runs the real scheduler on a paused clock, for 50 seeds of 60 kills, starts and outages of the receivers. The end-to-end test uses Alertmanager 0.28.1.
The fault checker does not know alerts yet.
