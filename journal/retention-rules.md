# Retention rules

## The problem

Debug logs are wanted for three days, and audit logs for a year. Files mix all services and levels, so expiring some rows would rewrite every file once for each retention.
At 1.9M records a second and 1.5 µs a row, that is three cores for each, and as much again as all summaries cost, to derive them anew (computed). **The floor is nothing:** to delete whole files.

## The design

The rules divide a tenant's rows into *classes*, one for each retention. The first merge writes each class to files of its own, with indexes, rollups and summaries of its own, and no later merge joins two classes.
So in the steady state the leader drops whole objects, as it does for the store's retention.

A query is cut at each class's cutoff, and the older pieces get a predicate on service and level. Rollups and summaries can answer under such a predicate, so counts stay exact and need no rows.
That is why a rule may name nothing else. Cutoffs of a day or more are whole minutes, so that the cuts fall on the edges of cells.

| question | chosen | the alternative, and why not |
|---|---|---|
| files from before a change | hidden by the predicate, and rewritten when a retention has ended in them, by the code that [purges](purges.md) use | to sort them all at once, which rewrites the store for a typing mistake, and cannot be undone |
| undoing | the leader keeps the rules of the last grace, and drops a row only when all of them would | to drop by the newest rules |
| rules that are raised after the grace | a *floor* for each selector hides what may have been dropped, for good | to show what happens to be left, which makes counts depend on the compactor's progress |
| many changes | [a change carries the clocks over](bugs/fixed/PG4-each-change-restarts-every-grace.md), and [covered floors are forgotten](bugs/fixed/PG6-after-64-changes-nothing-is-dropped.md) | a clock for the last policy alone, as it was first built. Rules that changed daily then freed nothing |
| retries of what a rule refused | [ids by place](bugs/fixed/PG1-records-that-a-rule-refused-are-never-stored.md) | to store and hide those records |
| ids | kept for the longest retention | by class. An id does not tell its row's level |
| a change without `rules` | keeps them | removes them, as a PUT might. A script from before rules would then delete a year of audit logs |

## What it costs

A first merge decodes its inputs once for each class, hence the limit of 8 retentions. Each class adds its own files to every query's plan, and each cutoff within a query's range adds a piece.
None of that has been measured at full size. A store without rules pays nothing.

## Expiry as built

- To tell the two apart, the leader reads the footers of the files that a rule hides, until it has found the rule's oldest record. A rule drops nothing before that, and a file that is missing or damaged counts as having such a record.
- Only files from before a change of the rules are mixed. Each of those is rewritten once for each retention that ends in it. Space is freed after the grace period, and up to a day later, since files that share a summary go together.
- A retention of a day or more ends on a whole minute. Indexes, summaries and some ids are kept for the longest retention, so a rule cannot remove a secret. Use a purge for that.
