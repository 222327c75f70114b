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

The new caps failed `people_who_need_five_times_the_core_waste_little_of_it`, which allows 12 s of wasted CPU time. With 585 places, seeds 1, 3 and 5 wasted 14.4, 18.2 and 10.4 s, and under the old caps 10.6, 14.1 and 10.4. So the old design passed narrowly, and only on the test's seeds. The number of doors moved those figures at random (8 gave 8.9 and 9.8 s, and 4 gave 6.2 and 18.9), and capping the background at an eighth gave 6.2, 10.3 and 7.7. The waste grows with the places, because the whole line passes the doors while those who have started wait for a round trip. A door now stays shut for 5 ms, divided by the cores, while others wait. Seeds 1, 3, 5 and 7 then waste 0, 0.1, 0 and 0 s. That bounds a tenant's starts at about 2,800 a second for each core, or less where the pause is under the timer's millisecond.

## Cost
One person's queries of one kind get fewer places: 13 of 21 where they had 15, 4 of 10 where they had 7, and 391 of 585 where they had 447 (by arithmetic). Two tenants that both run endless queries can still hold all the places between them.

## Checks
The test was written with the fix, and has not been run without it.
