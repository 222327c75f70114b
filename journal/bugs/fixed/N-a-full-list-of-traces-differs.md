# "Find the cause" compares other traces each time, if over 8,000 match

- **State:** fixed
- **Test:** `causes::matching_traces_that_are_bunched_in_time_are_drawn_alike_for_each_request`

## How it showed
Independent testing listed it as a lead. With 1.3 million spans in one minute of the selected hour and `only_matching`, six requests for one range and snapshot compared different samples, by the sizes of their baselines. The manual says that the sample is the same on every node.

## Cause
The share of the matching traces was worked out as if they were spread evenly in time. Where they are bunched, the list of their ids reached its limit, and had no order.

## Fix
The matching rows in the sample's windows are counted, so the share is right, and the list stays far below its limit.

**Tried and failed.** To sort the list keeps the same 8,000, but holds every id first. The same request was then refused for memory on a node of 1 GiB.

## Cost
One more count for such a request.

## Checks
The test fails against the server of 9b607ce3. After the fix, the six requests agree.
