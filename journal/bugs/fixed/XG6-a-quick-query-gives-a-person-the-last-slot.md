# XG6: A colleague's quick query gives one person the last slot

- **State:** fixed
- **Test:** `a_colleagues_other_lane_gives_a_person_no_more` in `stratum-scan`

Found by independent testing of the fix of WH1, which caused it. One person kept slow queries of two kinds going. After a colleague had run one quick search, all others got a 429 beside five free slots.

**Cause.** A person's limit followed the number of the tenant's busy lanes. It rose for that search, the person took the slot, and it fell again.

**Fix.** The limit follows only the lanes that the person uses.
