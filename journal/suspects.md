# Naming the cause of a spike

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
faults. These rows are from a script; the crate, whose masking differs a little, is the last.

| test for bursts | first | in three | windows with a suspect |
|---|--:|--:|--:|
| none | 38 | 39 | 8 |
| the full threshold, on the baseline's variance | 35 | 36 | 2 |
| beyond the baseline's upper quartile of periods | 34 | 35 | 5 |
| a score test on that variance | 38 | 39 | 4 |
| three standard errors on that variance, for times too | 38 | 39 | 6 |
| **the full threshold for times, three standard errors for shares (the crate)** | **38** | **39** | **5** |

The strict test loses three faults because the baseline holds their first seconds: labels can be a minute late, and so can a person's
selection. The score test looks better here, but with only the three nearest stretches as the baseline it had 29 first, against 33.

**The aims were 85% first, 90% in three, and under 10% of quiet windows. This has 83%, 85% and 19%.**

- In seven faults nothing passes the tests, and the answer is "nothing stands out". In one, the true service is second.
- Two of the five windows show exactly the change of the fault that is labelled just after them. In the other three something did
  happen: calls to one service took 60 times as long, or every run of an operation stopped short.
- The baseline's length matters most. With one stretch of about 70 traces, TrainTicket's rarer operations have too few runs, and the
  script had 27 first. The web UI passes the whole chart.
- With every trace within half an hour as the baseline, most of it other faults and often the same one again, 29 are first.
- Eight variants were compared on these faults, so others will score somewhat worse.

`STRATUM_TEST_DATA=… cargo test --release -p stratum-suspects --test real_faults -- --nocapture` prints each verdict.

## Wrong guesses

- That the odds ratio would be a good score, being independent of the sample's size. It put a service that merely got a different mix of
  requests above the front end that had changed the mix. The score is now the logarithm of the G statistic over its threshold.
- That a baseline is healthy. Run through a real node, with all that lay within half an hour as the baseline, only 21 were first: an earlier
  bout of the same fault counted as the baseline's usual swings. Evidence of three times the threshold now passes that gate. That gave 29,
  and no further false alarm.
- That a test of the mean is enough. One sick host in ten moves it by 0.3, so the share of slow traces is tested too. It changed nothing on
  these faults, whose services have one host each.

## Sampling

Reading a share of the traces by a hash of their ids still decodes every page. So beyond 2M rows a side is cut to four windows of time first.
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
last took about 3 s, and once 27 s when cold. **The aim of 2 s is not shown.** Each variant named the three busiest of the generator's four
troubled services, and none in a calm window.

## "What is different?"

It stays, for questions about fields. A value other than a service must now also pass a Cochran-Mantel-Haenszel test stratified by service,
and occur in three traces.
