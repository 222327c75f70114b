# What is still weakest

This is the state of release 0.4, worst first. Items 1, 2 and 9 have [had fixes since](testing-since-0.4.md), which are the newest code and have not run at full size. Each item links to its evidence. The next steps are our guesses, and none has been tried unless it says so.

1. **Ingest at the full rate does not recover from a flood of retries.** A retry is acknowledged only once every row group that may hold its rows has been read, and a request with hundreds of services meets nearly every file of its hour. Those reads time out, start again on the next node, and fill the writers' links. [On real machines](half-an-hour.md) 457 retries never got an answer, and after a lost zone the rate fell to a tenth and stayed there. With one cause fixed, a second half hour kept the rate, but 385 such retries kept the writers busy to its end, and the queries' p99 rose to 31 s. Nothing was lost or doubled in the runs that could be counted.
   Let a few checks finish and refuse the others unread, or let a retry's receipt name its file ([KN132](bugs/fixed/KN132-wide-retries-are-never-acknowledged.md)).
2. **The end of a dense hour makes tens of thousands of tiny files,** which is what began that flood ([KN131](bugs/fixed/KN131-a-dense-hour-is-cut-into-tiny-files.md)). No benchmark on one machine crosses an hour at the full rate, so no tuning ever saw it. The merge policy needs a simulation that counts files at the full rate.
3. **The main number misses its target, and flatters.** [The replay](final-numbers.md) ends after 70 s, with a free network and equal nodes. On real machines the slowest class took 2 s in the first minutes, and 4 s and more once the recent past was dense. Even an idle cluster misses 500 ms.
   The largest causes are pages that the lists cannot place and that read thousands of row groups, searches for traces that take ten rounds, and scans whose threads take cores from transfers ([the last tuning](last-tuning.md)).
4. **A storm is survived only by people's queries, and only on one machine.** Their p99 is about 10 s against a target of 1, and up to half of the panels' refreshes fail. Once summaries lag, counts scan files that neither a summary nor the window has. Shedding by the age of unsummarized rows was designed, and not built.
5. **One slow query node slows every query,** since each depends on all homes. A node steps aside only if it loses most of its CPU. One at half its speed put every p99 at 4 to 11 s.
6. **Writes cost more than in 0.3, and miss every target but that for the registrars' uploads.** A record takes about 30 µs against a target of 18, and an ack's p99 is 1.2 s against 0.5. Three of [the seven planned steps](writes-at-full-size.md) were not built. [The month's bill](../docs/sizing.md) is about twice our earlier estimate, partly for [the registrars' reads](bugs/fixed/KN133-registrars-read-more-each-minute.md), which rise with each minute.
7. **Small, warm stores got slower.** Their medians are about 1.6 times those of 0.3, presumably because [the local tier](local-tier.md) is gone, and a thin store of many services is several times slower at the median. ClickHouse has the lower medians when it has cores to spare.
8. **Nothing has run on a cloud's own storage, or for over an hour.** The [direct GET](cheaper-gets.md) signs requests with our own code, and no bucket that checks signatures has seen it. It is a second way to do one job, and its gain was never timed alone at full size.
9. **Masking is young.** Each independent test of it found a leak or an undone purge. Its secret lies in the bucket, and if both copies are lost, only a backup keeps purges safe. With cards masked, about one in thirty of Datadog's decimal trace ids is taken for a card (computed).
10. **The fault checks are not clean on busy cores.** [Five of thirteen runs of the checker failed](testing-since-0.3.md): one by a bug that was then fixed, one by a mistake of its judge, and the others on time limits. We put those down to starvation, and did not prove it. [After the last fix](testing-since-0.3.md#after-the-last-fix), five of eight runs failed on a full machine, and two of their findings are unexplained: failure alerts that never ended, and a mute that rejected a retry. Twice, indexes were set aside for a week after a compactor was killed, and we do not know why.
11. **The server grew, where it was meant to shrink.** The query path still has several sources for a count, `catalog`, `scan` and `lab` were not split, and some modules import each other in circles. The manual has 67,000 words.

## What we would do differently

- **Run the real thing for longer, sooner.** The first half hour on real machines came last, and found worse faults than all the tuning before it had cured. The earlier runs there used a history too thin for summaries, and we blamed the hosts for what that did.
- **Compare like with like.** We believed for a while that the storm's writes had regressed by almost half. The two runs had differed in length, and [in turn](final-numbers.md) the builds were equal.
- **Take a rare failure of a test for a bug.** The one that failed once in a hundred runs was [a real fault](throttling.md#people-first).
- **Have someone else try each fix.** The fix for masking's notations brought three new faults, and the rewrite of the manual dropped or widened dozens of promises and limits. Only second readers found them.
