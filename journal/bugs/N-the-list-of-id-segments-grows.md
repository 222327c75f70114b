# N: The list of id segments grows with every record that is kept

- **State:** open
- **Test:** `known_issue_the_manifest_grows_with_every_record`

## How it showed
By computation, in [record-ids.md](../record-ids.md#what-it-costs). No cluster has been run for long enough.

## Cause
Since [E07](E07-late-regrouped-retry.md), every record's id lasts as long as its row. The manifest lists every segment in one row of the ledger, which is written whole at each change and searched by each look-up.

## Fix
Not attempted yet. The plan is a list in two levels, whose old parts are objects of their own.

## Cost
None.

## Still open
The leader rewrites a list of about 90 bytes for each million stored records every few seconds, and a leader with little memory has a longer one. At 100,000 records a second for 14 days that is 11 MB, and at 1.9M a second it would outgrow the leader within a day (both computed).
