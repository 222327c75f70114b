# The web UI in an incident

Someone used the web UI as an on-call engineer would, and found sixteen groups of faults (VA1, VA4 and VC1 to VC14). Four needed a decision. The others are listed at the end.

## What a request is (VA1)

Every request of a service failed after 8 s, and each made 30 quick queries. Services showed 3.2% errors and a p95 of 2 ms, since it counted spans of every kind. The service's own page had another definition, and showed 100% and 8 s.

| option | for | against |
|---|---|---|
| The page's definition: all but client, producer and internal spans | One line | A cron job, whose root is `INTERNAL`, leaves the list altogether. Children without a kind still dilute |
| Server and consumer spans, and roots | It is what tracing products mean by an entry span | Neither rollups nor summaries know whether a span has a parent. An everyday view would read every span of the range |
| **The first group of kinds that the service has** | Kinds are a dimension of rollups, and a field of summaries. No service vanishes | Where roots and children have one kind, they are counted together. The list marks such a service |

The third has a hole of its own. A worker with a health endpoint is measured by that endpoint, and its failing jobs, which the old list did show, would vanish. So failed spans that are no requests are counted under the service's name, and its page lists them.
We first used that count only to break ties. On the demo's 1,125 services such a worker would then stand behind every service with one stray error. Ranking it like failed requests is wrong the other way: 1,200 retried calls would outrank 40 of 40 failed requests. It now counts in the ranking, up to the harm of about five failures in five requests.

A browser test records the four statements that the list sends, and requires that `EXPLAIN ANALYZE` shows no file opened for any of them. Its first version found that the p95 opened files, and we suspected the new condition on `kind`. The old statement did the same: a day with fewer than 100,000 rows has no summary. The test now stores 110,000 spans.
The p95 now reads each service's segments by kind, where it could use the projection that has only durations. That was not timed.

## Two editors (VC6, VC10)

A draft kept the revision that it began with, so after anyone else's save it could only be cancelled. The retention's form kept its draft in a component, which a new key or another tab of Storage discarded.

| option | against |
|---|---|
| A button that overwrites | It loses the first editor's work instead |
| Merge, and save without asking | One person changes a rule's query and another its limit. The result pages people, and nobody has seen it |
| Merge on the server | It would need the base revision, which a purge may have erased, and ids for panels, which documents lack |
| **Merge in the browser, show the result, and save at the next click** | One more click |

A draft is a base and one's own version. Whenever the stored document differs from the base, the draft is shown merged with it, and a save replaces exactly the revision that was merged. Rules, dashboards and the retention share that, so the retention's own state and its "Load the current rules" went.
The same merge covers a change of key. A key that is limited to some services sees only some retention rules, and the others then arrive as if someone had added them.

Panels and rules have no ids. They are matched first if they are equal, and then by their search. Matching by search alone would put one editor's change on the wrong one of two panels with the same search, once the other has removed the first. A seeded test makes 1,000 pairs of edits to different panels, and requires all of them in the result, in order.

## What a process is (VA4)

"Around it" filtered by service and host, so it mixed all pods that have no host or share one.
A list of known keys, such as `k8s.pod.name`, misses whatever a team calls its replicas. The whole resource needs no list, but Loki's clients put `stream` and `level` there, and an error would then be shown only among errors.
So it takes the whole resource but for those few labels, and a short list of attributes for inputs that have no resource. A filter cannot say "and no other key", and long values and lists are left out of it. Therefore each row's origin is also compared in the browser, and one that differs is marked. A wrong guess then shows, and "The whole service" undoes it.

## Which columns are measures (VC3)

For `hour, lines, errors` the chart took all but the last number for labels. Taking the fewest leading columns that tell the rows apart mends that. Tried alone, it drew only three of our seven statements as they were meant: `count(*), severity_number` has two columns of numbers, and either may be unique.
No rule over the values can decide that, and the web UI guesses nothing from names. The logical plan knows, so `sql::roles` follows each output column down to an aggregate, and the answer has `column_roles`. The rule over values remains for columns that come from no aggregate.

## The others

| row | cause | fix |
|---|---|---|
| VC1, VC2 | Whatever was no number was sorted by a collator, and a column was known by its name | An order for each type, which a browser test compares with `ORDER BY`. Texts that are numbers, durations or levels keep the order of a `sort` step, since attributes are text |
| VC4 | The filter of Patterns was not in the address. A link from Live had the histogram's bounds, and the tab those of the first answer | The filter is a parameter. A tab and its link have the same bounds. Making the tabs follow Live would run a `stats` twice a second |
| VC5 | The statement had the rounded end, or in Live none | The link's statement has the end that a copied link has. Asking the server for it again would change the step of `time()` |
| VC7 | A bare term reads only some texts of a record | The dry run's `rows_elsewhere` and `still_quoted` are shown, and one tick adds `anywhere`. The second sweep waits outside React, so that it outlives the view |
| VC8 | Patterns shared bytes by their counts | By sampled lengths. One sample has only the common patterns, and one for each of 100 is 100 scans. So up to 12 samples each ask for the patterns that none has had yet |
| VC9 | A list ended at 100 | It says how many services and records are left. So do the command, Usage's patterns, the list of purges and a rule's groups |
| VC11 | Answers are cached for ever, so that they never change under their reader | A rule's chart is read again as often as the rule is evaluated, at most every 10 s, and with its preview when its alerts change |
| VC12 | Saving took the address's range, whatever it was | Fixed times need a tick. A dialog cannot be closed while its request is on its way |
| VC13 | Only a search's first request outlived its snapshot | A cursor cannot move to another snapshot, and ties and `sort` steps allow no restart from the last row. So the rows are read again from the first, and replace the list. A pattern that does not compile is parsed again for its mistake's place |
| VC14 | Various | Intervals as lengths, `view` in a saved search, trimmed names, the form's own words, and the phone's layout |
| VB3 | "Find the cause" sent the highest spike, which may lie inside an incident | It sends the whole range, in which the server finds the stretch itself |

## Checks

Each new browser test was run against release 0.3, and failed there, but for the one on rollups and summaries, which guards what already held.
The tests stand in for a snapshot's expiry with a 410, and do not wait for one.
