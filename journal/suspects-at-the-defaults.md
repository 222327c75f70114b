# Finding the cause in any range

## The problem

[The method](suspects.md) was measured with a selection that was exactly the fault, and a baseline that was known to be healthy. People give neither. Through a real node, with
the same 46 faults and no baseline given, the true service was first in 30 for the fault's exact times, and in 22 with up to five minutes to each side. Over a day of the demo it named
the victim first, and missed the slow database. A service that logged one fatal line and died was never named, since one line passes no test of shares.

There were four causes:

1. The default baseline was a few minutes. Rare operations had too few runs in it.
2. It often held another bout of the same fault, since faults come again.
3. A selection was tested whole. Seven minutes of an hour are diluted eightfold, and most rises then fail the gate for size.
4. The shortlist compared totals, diluted likewise, and a large selection was sampled in four windows that could all miss the incident.

## What each change gave

In the crate's test, on 46 faults and 27 fault-free windows. "Padded" selections reach five minutes further each way. Each row adds to the one before.

| | exact: first, alarms | padded: first, alarms |
|---|--:|--:|
| before, through a node | 30, 4 | 22, 3 |
| a baseline of the nearest 360,000 rows; each measure tested in its worst stretch | 33, 2 | 34, 2 |
| up to three bouts left out of the baseline; more are a habit, and cancel a stretch | 39, 6 | 40, 7 |
| sides that were chosen by their points need a higher threshold, and 20 seconds of five or more hits | 39, 4 | 39, 4 |
| after, through a node | 39, 4 | 39, 4 |

The first two steps were not measured apart. Padding in the second and third rows left other faults' traces out, and in the others it stops at them.

**The aim was 38 with no more alarms. Padded windows have one more.** Two of the four windows hold the start of the fault that is labelled next, and name its service. In the other two, calls took 60 and 280 times
as long for over half a minute. No rule was added to silence them. Five variants were compared on these faults, on top of the earlier 17, so others will score somewhat worse.

## Wrong guesses

- **That a long baseline would dilute the other bouts enough.** It gave 33. A service that is broken three times in a row has most of a rare operation's runs in those times.
- **That leaving bouts out is right for any baseline.** With one that was chosen, alarms rose from 3 of 27 to 9, and the stretches alone added one or two. So a chosen baseline is now taken as it is, and with it a selection of up to five minutes. Those numbers did not change.
- **That an upper quartile of steps would describe a service that works in bursts.** One that is idle in a fifth of its runs of steps still stood out. The fifth worst run is used, as for bouts.
- **That the mean of ln(duration) would find four slow minutes in an hour's step.** It moves by 0.3, which is within its error. The spans beyond each of ten limits are now counted too, and compared like errors.
- **That smoothing a share by one hit is harmless.** With an empty baseline it made every small service seem to have gone quiet.

One test of noise changed. A 35-second outage, where the baseline had one of 30, was held to be no suspect. It is an incident, and its twin is another. The case now has bursts throughout the baseline.

With all fault-free windows of a system in one selection, the fault was first in only 27, and among three in 41: those windows hold the late-labelled starts of other faults, and a stretch finds them.
A range with several incidents lists them all, by strength. It cannot know which was meant.

## Large selections

| option | |
|---|---|
| Zoom in the browser, on a finer histogram | Sees only errors, and does nothing for the CLI or the API |
| Sample more windows | A five-minute incident is 0.3% of a day, whatever the windows |
| **Count by service and step, and read the steps that changed** | First 30 steps of all services, then 300 of the 40 that changed most. If those name nobody, the whole is sampled as before |

Counts cannot see a message that goes missing, so such a fault in a range too large to read is still found only by chance. The census has not been timed among 3,000 busy services.

## A crash

It is found by exact scans, since no sample is likely to hold the line. It needs the level `FATAL`, silence of at least 20 seconds after 10 for shutting down, and ten rows in as long before. Silence alone was not made a sign:
every job that ends, and every service that is renamed, would be one. It ranks before the suspects whose trouble began in the five minutes after it, and else last.

## The cost

The median answer on these faults went from between 0.5 and 1.1 s to between 1.5 and 4 s, as the baseline is larger. The later figures are of a build with little optimisation on a busy machine, so they are upper bounds. The bound on rows is unchanged.

## The sampling as built

| where there are | it reads |
|---|---|
| over 120,000 rows in a selection of over five minutes | First only the times in which some service's errors, durations or traffic changed most, if those are at most half of it. If they yield no suspect, all of it |
| over 120,000 rows in the selection, or 360,000 around it | A share of the traces, each of them whole. Lines that repeat at one time outside traces are counted, and get the same share |
| over a million rows on one side | Four windows of at least a second. A span that outlasts its window is measured only if it is a call, or has no children |
| over a million rows on one side, from over 40 services | Only the services that the search names, and the 12 whose errors, durations or traffic changed most. A slow network then shows as its caller's own time, unless both ends are among them |
