# N: Rules that share a search run it once on each query node

- **State:** fixed
- **Test:** `tests::judging::rules_that_share_a_search_run_it_once_among_all_nodes`, and `rows_that_a_shared_answer_lacks_are_judged_as_late_ones` beside it
- **Caused by a fix:** 3aeed32a, the new state of alerts

## How it showed
A second reader listed it as a weakening of J151, which promised one search.

## Cause
A rule's name now chooses its node, so that its state outlasts an edit.

## Fix
One of the owners runs the search for the newest window, and keeps its answer for 5 s. The others ask it (`sharing.rs`). The answer names its snapshot, and an asker notes the rows after that as late ones. An asker that gets no answer searches by itself, for five minutes. So does one that is catching up, or judging a window again. The first version took a kept answer for that too, and seed 2873 of the simulation showed an alert ended by one that lacked its late rows.

Choosing the node by the search would bring back the false ends after an edit. Giving all shards that share a search to one node would put a large tenant's states into one node's memory.

## Cost
A request between peers for each window, and up to a 64th of `--memory` for answers. When the node that searches is lost, one window waits 3 s longer. If its search times out, the failure is raised after the asker's own has too.

## Checks
The first test was an expected failure. `rules_that_differ_in_their_service_share_one_search` asserts one search again, as it did in release 0.2.
