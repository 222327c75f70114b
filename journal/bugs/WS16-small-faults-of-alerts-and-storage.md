# WS16: Small faults of Alerts and Storage

- **State:** partly fixed
- **Test:** `web/e2e/drafts.test.ts`: "after a conflict the other's rule can be loaded, and the error goes"; `web/e2e/omissions.test.ts`: "on a phone, the names of groups and of rules have room", "a preview that skips windows does not say never"

Found by independent testing.

| it showed | now |
|---|---|
| A purge's dialog named neither its search nor its range, and a double click made two | Fixed with [WS1](fixed/WS1-a-purge-removes-more-than-its-dry-run.md) |
| A description lost its line breaks | Its field has several lines |
| On a phone, rules' names wrapped at each letter | The row wraps |
| A preview said "Never" of a rule that had fired | A long preview judges only some of the windows. It now says so in place of "Never", and finds where most measures cross their limits. It **can still miss a firing behind a step after `stats`,** as `known_issue_a_long_preview_misses_a_brief_firing_behind_a_step` shows |
| A failing webhook is not shown | A shard's state has the receivers that refuse, `/api/v1/alerts` gives that as `delivery_error`, and the page shows it. `web/e2e/receivers.test.ts` failed before |

The assertions of the fixed ones pass, but were not seen to fail before the fix.

## Judging every window of a preview
It was measured, by asking for a day in 24 previews of an hour, with a window of 5 minutes every 30 s. On a folder with only 60,000 logs that took 0.5 to 0.9 s, against 0.05 to 0.07 s for the samples of a whole week. A week has 20,160 such windows, which is 168 times the searches, and reads each row ten times. It was not built, since on a busy store a preview that now answers would probably time out. Nor can the web UI join short previews: each would forget the groups that are silent or wait for `for`.

## Finding where a count crosses its limit
Eight searches by `time()` give each group's count for each short step, and their sums tell in which windows a verdict changes (`crossings.rs`). Up to 480 of those are judged beside the samples. `tests::judging::a_long_preview_of_a_count_has_what_judging_every_window_gives` compares that with a saved rule, and `alerts::a_preview_of_a_day_finds_a_burst_between_its_samples` runs it on a node. The case was an expected failure before.

It costs a read of the whole range, which is given up after 5 s. [TW4](fixed/TW4-a-long-preview-misses-counts-and-rates.md) mended three faults of it.

The steps of a share, an average or a percentile do not add up, but a window's value lies between theirs. So a window is healthy if all its steps are, and the others are judged. `tests::judging::a_long_preview_finds_a_brief_firing_of_an_average` was an expected failure before. A noisy measure uses up the 480 searches, and `more` is then true.

It does not serve a rule with a step after `stats`, which would apply to each step of time, nor a count of distinct values or a formula with neither property.
