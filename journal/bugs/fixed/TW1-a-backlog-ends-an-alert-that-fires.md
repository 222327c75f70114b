# TW1: After a restart, a backlog tells a webhook `resolved` for alerts that fire

- **State:** fixed
- **Test:** `tests::delivery::a_backlog_waits_for_the_state_that_says_what_fires_again`
- **Caused by a fix:** [the backlogs in the bucket](../N-a-dead-receiver-blocks-the-others.md)

## How it showed
Independent testing restarted a node while it sent a backlog. Groups that had fired again got their old ends as their last words, up to a hundred at each restart.

## Cause
A backlog leaves out the end of an alert whose labels fire again. It asked the shard's state, which had not been read yet.

## Fix
No backlog is sent until the stored state has been merged.

## Cost
Backlogs wait while that cannot be read.

## Checks
The test fails on 9b607ce3.

## Outcome
That one end serves for two alerts of a group is no bug: the last word is true, and the manual states it.
