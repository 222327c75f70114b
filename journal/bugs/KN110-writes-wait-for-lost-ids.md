# KN110: Writes without a time wait while lost ids are restored

- **State:** open
- **Test:** `known_issue_writes_without_a_time_wait_until_all_lost_ids_are_restored` in `stratum-ingest`

This is the price of [restoring ids from rows](../ids-in-rows.md). Before, such writes went on, and their retries were doubled. Now they get a 503 after 30 s until an ingester has read the older files. That has not been measured on a large store.

The restore takes one row group at a time, with a read and a commit for each. So in the test 1,000 row groups outlast the 30 s, on a bucket whose reads take 50 ms.

**What was considered, and not built.**

| | why not |
|---|---|
| Hold back only the requests that could be retries | Any record without a time could be one. Its id leaves out the observed time, so that it is known when a Collector reads it again |
| Restore the newest ids first, and then let writes go on | A retry of an older record would be doubled, and the manual promises that it is not |
| Several row groups at a time | It divides the wait by a few, and their memory has no budget |
| Read only the files whose ids were lost | This is the cure. A loss is recorded only by its newest version and row (`Cutoff`), so all older files are read. It needs the oldest version too, in the manifest and behind a feature level, and a rule for joining two losses |
From feature level 4, the rows of Loki's route and `_bulk` have a `_name` too, with [hashes of what was sent](../compared-as-sent.md). A restore reads their row groups although they give no ids, so it takes longer in a store of those. Reading that column alone first would spare most of that.
