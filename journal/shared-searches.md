# Equal searches share a run

**The problem.** In an incident many people watch the same few dashboards. In the main benchmark 1,800 panels come within 5 s, and each is asked ten times. Those bursts fill the cores, and people's queries wait behind them.
A balancer spreads the ten over six nodes, so each node also fills its own caches for each panel.

| option | |
|---|---|
| Keep an answer for some seconds | Breaks the promise that a query sees all that was acknowledged before it began |
| Join a run that is under way | The same, by the length of a run |
| Keep merged states, and add what has arrived since | Exact, but it has [five ways to be wrong](cheap-counts.md), and purges add a sixth. Not built |
| **Wait for the next run, as in a group commit** | Chosen. Those that arrive during a run share the one after it, whose snapshot is later than all of them. Nothing is kept, and the longer runs take, the more they share |

Alone that would gain little, with under two equal panels on a node. So a node that is running two rounded searches passes further ones to a home, chosen by their text without their times.
It takes only a complete and fresh answer, and otherwise runs the search itself, as it does after 750 ms of silence. A quiet cluster passes nothing on.

## What it gained

One run each of the main benchmark at full size, shortened as in [true-rate.md](true-rate.md#after-the-first-work-on-queries), on a quiet machine. The second build differed in two lines, which turned both parts off. They were not timed apart.

| p50, p99 ms | shared | not shared |
|---|--:|--:|
| one term | 230, 5,002 | 395, 5,203 |
| one service | 312, 4,918 | 657, 4,824 |
| rows | 770, 8,516 | 1,631, 9,541 |
| a trace or an id | 729, 5,680 | 1,705, 8,657 |
| a panel | 941, 7,500 | 1,186, 8,435 |
| people's everyday queries that were answered | 1,499 | 1,305 |

None of 1,605 checked answers was wrong. People's medians halved, but **the tails moved by no more than one run's noise.** I had expected the panels' work to fall fivefold. The logs have only a fifth fewer searches that ran.
Two panels in nine are SQL, which shares nothing, and equal panels come half a second apart, which is longer than most runs.

**The cost.** A search can wait for two runs. If the first is stuck on a slow GET, those behind it wait for up to a quarter of their timeout, which [real machines](real-machines.md) suggest is too long. Exact bounds and progressive answers are not shared.
