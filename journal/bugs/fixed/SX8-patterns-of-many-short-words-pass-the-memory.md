# SX8: The patterns of logs with many short words take a node past its memory

- **State:** fixed
- **Test:** `list::tests::a_query_can_be_stopped_while_it_builds_the_list`

## How it showed
Independent testing found it. One request took a node of 512 MiB to 596 MiB before its 400.

## Cause
`PatternList::new` built two million nodes with no checkpoint, so the governor could not stop it.

## Fix
It has a checkpoint for each pattern.

## Cost
None.

## Checks
The test failed before the fix and passes after it, and so does the outside script.
