# TW10: A backup lacks the alerts that are moved into a backlog while it runs

- **State:** fixed
- **Test:** `alerts_that_a_shard_moves_out_while_it_is_read_are_backed_up` in `stratum-catalog`
- **Caused by a fix:** [the backlogs in the bucket](../N-a-dead-receiver-blocks-the-others.md)

## How it showed
Independent testing had a backup list `alerts/` just before a shard moved 6,400 refused alerts out, and read the shard just after. The restored store never sent them.

## Cause
It listed once.

## Fix
If it has read a shard, it lists again and adds what is new. A backlog is written before its shard gives the alerts up, so each is in one or both.

## Cost
One more listing of those folders.

## Checks
The test was not run without the fix. The outside script is broken on 9b607ce3.
