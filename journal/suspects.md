# Naming the cause of a spike

[A later entry](suspects-at-the-defaults.md) changes the default baseline, and finds the incident within the selection.

## The problem

The web UI showed which services were sick, and never why. "What is different?" compares the fields of rows, so it offers whatever the
loudest service happens to have: its version, its hosts, or the id of one large trace. The README's picture blamed an innocent release.
On labelled faults that were injected into two real systems (TrainTicket and OnlineBoutique, from the Nezha paper), it put the true service
first in 10 of 46 at its best, and in none of 45 others. "The service whose p95 grew most" had 14 of the 46.

A prototype that measures self time, the gap between a client span and its server span, and missing messages and calls had 40 of the 46.
But it named a suspect in 26 of 45 windows with no fault, and a tool that always accuses somebody is not believed.

## What was built

`crates/suspects` keeps the prototype's measures, and changes how they are tested. Each change is a general rule, and none names a system.

| cause of false alarms | cure |
|---|---|
| A trace with 50 calls counted as 50 pieces of evidence | one observation for each trace |
| The mix of requests changes, so whole operations come and go | what an operation does is measured only among the traces in which it ran |
| Thousands of measures are tested at once | a Bonferroni correction, at 0.001 |
| Real errors come in bursts | a measure is held to the variance between periods of its own baseline |
| One pause hits every trace of its moment | a change must show in two of the selection's eight periods |

Blame follows the tree and not the clocks: within a trace, the first span to finish with something wrong is the cause, and what follows it
is discounted. A release or a host is named only if it separates the sick traces from the service's healthy ones.

## The options

All on the 46 faults, with the rest of a system's fault-free traces as the baseline. The 27 fault-free windows are its stretches between
faults. The last row is the crate's, and the others are from a script.

| test for bursts | first | in three | windows with a suspect |
|---|--:|--:|--:|
| none | 38 | 39 | 8 |
| the full threshold, on the baseline's variance | 35 | 36 | 2 |
| beyond the baseline's upper quartile of periods | 34 | 35 | 5 |
| a score test on that variance | 38 | 39 | 4 |
| three standard errors on that variance, for times too | 38 | 39 | 6 |
| **the full threshold for times, three standard errors for shares** | **38** | **39** | **5** |

The strict test loses three faults because the baseline holds their first seconds: labels can be a minute late, and so can a person's
selection. The score test looks better here, but with only the three nearest stretches as the baseline it had 29 first, against 33.

The last row was the first version. Three more rules were then added, and five tried and dropped:

| rule | why | |
|---|---|---|
| **An early end is measured among the spans that got as far** | One name, such as `HTTP GET`, often stands for many kinds of request, and a kind that stops short is lost among the rest | kept |
| **What stopped is no finding if it was part of failing** | A baseline with an outage in it made the recovery a suspect: "no longer runs the error handler" | kept |
| **Nor if the same traces have an error that the baseline has in bursts** | One event was judged twice, and the weaker sign overruled the stronger | kept |
| A false-alarm rate of 0.01, or 0.1 | With a minute of baseline, 31 and 34 first against 30. With all of it, 6 and 8 alarms against 3 | dropped |
| A correction of their own for errors | 2 more first with a short baseline, and 1 or 2 more alarms | dropped |
| At least five affected traces | One alarm fewer, and two faults fewer | dropped |
| A prior on the variance of times | No gain | dropped |
| New messages and calls that are not errors | No gain, and one more alarm | dropped |

Repeated calls and warnings are measured too. No fault here has them, but retries and queries in a loop are common causes, and self time cannot
show them.

| baseline | first, of 46 | in three | windows with a suspect, of 27 |
|---|--:|--:|--:|
| all the other fault-free traces | **39** (was 38) | **40** (39) | **3** (5) |
| the nearest three stretches | 34 (35) | 34 (35) | 3 (5) |
| the nearest one, about a minute | 29 (29) | 29 (29) | 4 (5) |
| all within half an hour, most of it faults | 29 (29) | 30 (30) | 3 (3) |

**The aims were 85% first, 90% in three, and under 10% of quiet windows. This has 84.8%, 87% and 11%.**

- Six faults leave no mark that I could find. Their services run the same spans and log the same lines as ever, but for bursts of an error that
  also strikes other services, in fault-free windows too. So 40 is the most that these faults allow. In the seventh, the true service is second,
  behind one that really was failing.
- Two of the three windows show exactly the change of the fault that is labelled just after them. In the third, calls to one service took 60 times as long.
- The baseline's length matters most, because rare operations need enough runs. So the web UI passes the whole chart, and the route's default
  reaches an hour further if it finds few rows.
- About 17 variants have now been compared on these faults, so others will score somewhat worse.

`STRATUM_TEST_DATA=… cargo test --release -p stratum-suspects --test real_faults -- --nocapture` prints each wrong verdict.

## Wrong guesses

- That the odds ratio would be a good score, being independent of the sample's size. It put a service that merely got a different mix of
  requests above the front end that had changed the mix. The score is now the logarithm of the G statistic over its threshold.
- That a baseline is healthy. Run through a real node, with all that lay within half an hour as the baseline, only 21 were first: an earlier
  bout of the same fault counted as the baseline's usual swings. Evidence of three times the threshold now passes that gate. That gave 29,
  and no further false alarm.
- That a test of the mean is enough. One sick host in ten moves it by 0.3, so the share of slow traces is tested too. It changed nothing on
  these faults, whose services have one host each.

## Sampling

Reading a share of the traces by a hash of their ids still decodes every page. So a side with too many rows is cut to four windows of time first.
They are spaced by rows and not by time, since a range may be mostly empty. A span longer than its window, which is a second at the full
rate, may have unread children. It is measured only if it has its server span or its operation never has children, which covers slow
networks and slow databases but not the self time of a slow handler. Whole traces kept at write time would cure that,
and would serve the service map too, which samples in the same way.

With 40M generated records in two minutes, 30 s selected, on one node with 8 cores of a busy machine (so only processor time means much):

| | processor seconds for one answer |
|---|--:|
| 8M rows a side, a scan for each window | 19 to 24 |
| 2M rows a side | 14 to 17 |
| 2M, and one scan for all windows | 6, or 9 when cold |

A quarter of the rows saved only a third, because a quiet service's pages span all the windows, and each scan decompressed them again. The
last took about 3 s, and once 27 s when cold. Since then a side is cut to a million rows, and many services to a shortlist. Each variant named the three busiest of the generator's four
troubled services, and none in a calm window.

### Among 3,000 services

Rows lie by service, so a second of all of them takes a read for each, however few rows are kept. There were two ways out:

| option | |
|---|---|
| Keep whole traces, sampled by id, when they are written | The cheapest to read, and exact for self times. But it is a second copy of the data with its own merges, and 1 in 1,000 of a quiet service is nothing. Not built |
| **Shortlist services by their counts, and read only those** | Errors, traffic and durations by service come from rollups and summaries. The cause has usually changed by the largest factor, since its callers dilute it. A callee that is not read leaves its time with the caller's client span |

[The web UI's journal](web-ui.md#what-each-view-costs) has the times.

### A region of the heat map

A slow band may be a hundredth of its minutes' traces, which a sample of those minutes would hardly hold. So the traces with such a span are
listed first, and only they are the selection. That choice is biased on purpose: the answer says where those traces lose their time, and it does
so for a band that is always there, too.

## "What is different?"

It stays, for questions about fields. A value other than a service must now also pass a Cochran-Mantel-Haenszel test stratified by service,
and occur in three traces. Among 3,000 busy services its 24 slices read 17 GB in 10 s, so there it keeps to eight services, and says so.
