# TW3: A purge misses the alerts that are being moved into a backlog

- **State:** fixed
- **Test:** `tests::delivery::a_purge_reaches_a_backlog_that_is_on_its_way`
- **Caused by a fix:** [the backlogs in the bucket](../N-a-dead-receiver-blocks-the-others.md)

## How it showed
Independent testing purged a user while the writes of a backlog took 3 s. After `erased` the name was still in one, and was later sent.

## Cause
The purge marks the shard and then lists the backlogs. An object that was written between the two had neither.

## Fix
The shard's owner takes its marks into each of its backlogs, whenever either is new to it (`keep_erasing`). Sending applies them too.

## Cost
After a purge that has marked a shard, its owner reads its backlogs once, and so does each later owner while the marks last.

## Checks
The test fails on 9b607ce3.
