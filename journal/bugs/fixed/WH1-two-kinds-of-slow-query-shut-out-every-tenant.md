# WH1: Two kinds of slow query shut out every tenant

- **State:** fixed
- **Test:** `one_persons_lanes_keep_out_no_tenant_lane_or_colleague`, `endless_queries_of_several_lanes_keep_out_no_tenant_and_no_colleague`, `one_tenants_lanes_cannot_fill_the_room_for_waiting_queries`

## How it showed
Independent testing of commit 2d182926. One key kept 30 slow statements running on a node of 1 GiB, half of them in the background. Every query of every other tenant waited 22.5 s and got a 429.

## Cause
Admission counted each kind of a tenant's queries as a tenant of its own. Each had its own cap, so two kinds took all 21 places. They could use up both reserves of the room for waiting queries too.

## Fix
`FairSemaphore` has a level between the tenant and the person, the lane. The tenant's cap covers all its lanes. Within it, one place is kept for each idle lane, and one for a colleague. A tenant's waiting queries have one bound in all lanes.

Two simpler designs were rejected on paper. Ordering the lanes without keeping places lets endless SQL keep out the tenant's own trace lookups, since a place cannot be taken back. Keeping one place for each idle lane, with no cap on a lane, leaves people a single place while dashboards hold hundreds.

## Cost
One person's queries of one kind get fewer places: 13 of 21 where they had 15, 4 of 10 where they had 7, and 391 of 585 where they had 447 (by arithmetic). Two tenants that both run endless queries can still hold all the places between them.

## Checks
The test was written with the fix, and has not been run without it.
