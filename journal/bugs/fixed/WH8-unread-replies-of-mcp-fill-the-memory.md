# WH8: Unread replies of MCP fill the memory

- **State:** fixed
- **Test:** `mcp::tests::unread_replies_are_bounded_until_they_are_dropped`

## How it showed
Independent testing of commit 2d182926. 480 unread replies, each repeating an `id` of 1.9 MB, took a node of 512 MiB to 1,021.

## Cause
The library writes the reply, which was charged to no budget.

## Fix
Every reply of the route, a batch's too, is copied into the budget for replies, and stays charged until it is sent.

## Cost
One copy of each reply. A call gets a 429 while that budget is full.

## Checks
The test was written with the fix, and has not been run without it.
