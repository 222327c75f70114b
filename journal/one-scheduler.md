# One scheduler, and one admission

**The problem.** At full size, people's everyday queries need about 2.5 of 24 cores. Yet [38 to 54% of their time](time-after-homes.md) was the queue for a core, behind scans and the dashboards' refreshes.
In a storm, 57 to 76% of queries' CPU time went to ones that then failed.

**The roofline.** A class that has priority waits only for its own load and for the poll that is running. At a tenth of the cores, that is a few milliseconds for each step.

Figures are *simulated*, *modelled*, measured or guessed, as marked. **No change here has been timed alone at full size.** Each is a commit of its own, so that it can be.

## The order

| who | gets | decided by |
|---|---|---|
| the window's upkeep | a core first | the follower |
| people, and alert rules | what that leaves | the default |
| background | what people leave | the header `Stratum-Priority: background` |
| scans | the cores that are free, on threads of their own | their allowance |

A lower class earns a ninth of the time for which a higher one keeps it waiting, and spends that out of turn. It is counted in time and not in polls, since one poll may be a hundred times as long as another.

| option | |
|---|---|
| Halve a panel's age a few times, as for a dear query | Not built. A person would then wait for a fixed share of the panels' wait, which in an overload is many seconds |
| Alert rules as background work | Not built. They would be refused first, in the very incident that they are to report |
| **Strict order, with a tenth for whoever waits** | Chosen. In the simulation below, people's p99 goes from 0.79 to 0.89 s as dashboards go from none to five times what fits |

Queries of up to 512 ms now go by age alone, where that was 128 ms. [A search for traces](what-is-left-after-homes.md#5-searches-for-traces) had to be four times as old as a cheap query to pass it.

## The allowance

[The lane's thresholds](what-is-left-after-homes.md#1-scans-in-the-front) caught one scan in ten. A query now has an allowance of CPU time: 2.5 s, or 100 ms from when it reads rows that nothing leads to.
That deleted three thresholds, the count of weight, and the flag on tasks.

It differs from that design in one way. What peers spend comes off the allowance, so no reply has to say that it ran out, and the backstop of 2.5 s is for the whole query. The dearest everyday pages took 1.4 s in all, so they stay in front.
Tasks carry what is left, since a scan sends its first ones before any reply. At worst each of six nodes spends 100 ms in front, which is 1.1 cores for 108 scans a minute (computed).

**It sent everyday counts to the back** (measured on real machines at the full rate). Summaries have gaps, in which a count of one term reads 20 to 70 MB of rows. That is under the old threshold, and over the new allowance.
About 160 such counts became large in one run of 13,000 people's queries. So the rows that a count of one term reads in place of summaries are no longer a scan. That mend was not timed. Other counts that meet a gap can still become large.

## Among scans

The median service's day takes 2.5 CPU-seconds, and should end within a second. It shares the back with scans that run until they are given up.
A fluid model has 11 cores and 108 scans a minute. Of those, 30% are such days, 20% take 12 CPU-s, and the rest never end. All are given up after ten seconds, and GETs take no time. Three seeds each, modelled:

| a scan's age is divided by | the day's median, s | its p90 | those of 12 CPU-s that end |
|---|--:|--:|--:|
| 2 for each doubling of one node's work, as it was | 2.6 to 2.7 | 3.4 to 3.9 | 12 to 16% |
| 2 for each doubling of all its work | 4.1 to 4.5 | 5.0 | 1 to 7% |
| 4 | 2.0 to 2.2 | 2.6 | 0 to 6% |
| 8 | 1.1 | 1.7 | 0 to 6% |
| **16** | 0.6 to 0.7 | 1.3 to 1.4 | 0 to 6% |
| no ageing: whoever has had least | 0.5 | 1.3 | 0 to 6% |

The first row agrees with the 2.9 s that was measured. **The price** is in the last column: while new scans keep the cores full, a long one gets little further than they do.

**A wrong guess** was that counting all of a scan's work would be enough. Dividing age by size shares the cores equally, which is the worst row.

## The kernel's part

Scans' threads have the same niceness as people's, [so that other programs do not starve them](testing-promises.md). Linux can also give a thread a longer time slice, which keeps its share and lets others preempt it.
A small C program woke a thread 600 times beside one or two that spin, on one core, and counted how long those ran while it was due (measured, three runs, Linux 7.3, a busy machine).

| the spinning threads | one: mean wait, ms | two |
|---|--:|--:|
| as they are | 0.17 to 0.26 | 0.47 to 0.48 |
| `SCHED_BATCH` | 0.10 to 0.16 | |
| a slice of 20 ms | 0.06 to 0.08 | |
| both | 0.07 to 0.12 | 0.37 to 0.39 |

That is 0.1 ms for each wake-up, or 5 ms for a query with fifty (computed). It was not built. Nor was counting the threads for transfers as busy cores, which would slow scans for a gain of the same order (guessed).
Scans' transfers and calls already have their own threads and connections, so no person's reply queues behind their bytes in the process.

## Admission

Fixed numbers of places for each class, tried in a proxy, refused 70% of panels. Estimates of cost would be guesses, since the same request takes 5 ms or 2 s by what the window holds.

The scheduler already knows when it has room: a new query's first turn comes after all older work. But a query's age counted from when it got its place. So after a wait of ten seconds it started with that age, lost rank as it used CPU time, and fell behind newcomers that had used none.
Now a query waits at one of 16 *doors* of its class, and its age counts from there. Whatever has started goes first, so waiting costs nothing and little is wasted.

A query is refused after three quarters of its timeout. It is refused at once if its line will not get to it by then, at the rate at which the line has moved while its first member has waited. That needs no average and no history.
A line is judged only once it has stood for a quarter of that time, so that a burst or a pause refuses nobody.

**The simulation** (`query/src/tests/overload.rs`) runs the real admission and scheduler on one core with a paused clock, for four minutes. All dashboards refresh within 5 s of each other, and retry as the web UI does. One seed, with 146 places:

| people, dashboards | answers a second | the core's time in answers | people's p50; p99, s | people failed | oldest panel, s | refused at once; later |
|---|--:|--:|--:|--:|--:|--:|
| 20, 0 | 3 | 15% | 0.13; 0.79 | 0 | | 0 |
| 20, 50 | 18 | 31% | 0.14; 0.80 | 0 | 31 | 0 |
| 20, 200 | 63 | 80% | 0.14; 0.83 | 0 | 39 | 426; 1,404 |
| 20, 400 | 81 | 99% | 0.15; 0.88 | 0 | **236** | 137,375; 4,458 |
| 20, 1,000 | 80 | 99% | 0.15; 0.89 | 0 | **253** | 556,195; 6,727 |
| 60, 150 | 55 | 92% | 0.16; 1.0 | 0 | 51 | 562; 1,931 |
| 100, 250 | 41 | 100% | 0.40; 2.1 | 0 | **250** | 115,196; 4,237 |
| 300, 0 | 20 | 99% | 8.5; 11.6 | 1.8% | | 92; 0 |
| 2,000, 0 | 20 | 93% | | 92% | | 60,102; 986 |

A refusal costs no CPU time there, and there are no peers.

**What each part gains,** for 600 people and 50 dashboards, as the share of CPU time that goes to queries which fail:

| places | as built | without doors | without refusals | without either |
|--:|--:|--:|--:|--:|
| 146 | 0% | 1.8% | 18% | 19% |
| 585 | 4.0% | 13% | | |

I had guessed that the doors were the main thing. The refusals are, and doors matter only where there are many places. Without either, 1,000 dashboards get 58 answers a second in place of 80.

**What it does not give.**

- **A panel is answered within 60 s only while the cores can serve all refreshes on average.** Beyond that it is a lottery, and some panels lose every draw. A client could send the age of its last answer, and the line go by that. Every panel's age would then grow in proportion to the overload.
- **Answers a second fall where people alone nearly fill the cores,** as in the row of 100 and 250, because their queries are dearer than the panels that they displace.

## What is left

**The queue for a core has not gone.** On real machines at the full rate, with all of this but the order among scans, it was still 25 to 40% of the time of people's queries that were not large. Their median wait in it was 39 ms for the cheapest, and 171 ms for those of 32 to 128 CPU-ms.
Logged queries took only about a quarter of the cores, and the host stole up to half of some nodes'. So what goes first, the follower, and what takes no turns, the transfers, are the suspects (guessed).
Panels spent 60% of their time in admission, for 5 CPU-ms each. Askers keep their places while they await a home, and the log does not tell places from doors.
