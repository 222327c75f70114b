# W21: A tail from now that is passed on skips rows

- **State:** fixed
- **Test:** `passed_on_tail::a_tail_from_now_keeps_its_start_when_it_is_passed_on`

## How it showed
A tail waited on a node that then lost the bucket. Its answer was a 200 that lacked the rows stored meanwhile, with a cursor that was past them.

## Cause
The peer got the request as it had come, and so took its own, later, version for the start.

## Fix
The node writes the start into the request before it runs it, so a peer, or a second try here, begins at the same version. Until the leader has confirmed that, it is the newest that the node has heard of.

## Cost
None.

## Review
A second engineer read the passing on for races, and found none. No other case was run.
