# N: After `recover --keep-all` without checkpoints, recent retries are stored again

- **State:** open
- **Test:** `accidents::salvage::known_issue_the_newest_ids_are_lost_with_the_checkpoints`

## How it showed
In a check from outside, on a store whose lifetimes were cut to seconds. It lost `catalog/`, `checkpoints/` and `spare/`. The recovery kept every record once and exited with 3, and five requests that were then sent again were doubled.

## Cause
Their flushed files had been merged and deleted before their ids were written to `ids/`. Those ids were then only in the catalog and the checkpoints. With the default lifetimes, files outlast that wait by ten minutes.

## Fix
Not attempted yet. The command now says that this may happen. The plan: a sweep that would put ids into its checkpoint has them archived instead, and deletes afterwards.

## Cost
None.

## Still open
All of it.
