# XA2: One person's waiting query gets colleagues refused

- **State:** fixed
- **Test:** `endless_queries_of_several_lanes_keep_out_no_tenant_and_no_colleague`

## How it showed
Independent testing of commit 2d182926. One person sent 20 slow statements. From 25 s later, a colleague's small counts were all refused at once, though places were free.

## Cause
A newcomer was judged by how long the first in the tenant's line had stood. That one stood only because its person held all that one person may.

## Fix
The judgement leaves out the waiters of other people who are at their own limit.

## Cost
Each arrival at a line reads the list of its tenant's holders, which is no longer than the number of places.

## Checks
The test was written with the fix, and has not been run without it.
