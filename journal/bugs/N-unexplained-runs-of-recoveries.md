# N: Three simulated recoveries fail, and nobody knows why

- **State:** open
- **Test:** none. A seed gives another run after any change to the requests that nodes make

## How it showed
`the_invariants_hold_across_recoveries_whatever_else_is_lost` was run with `STRATUM_SIMULATION_SEEDS=20024..21000`, before and after the leader began to [look for its previous commit](N-endpoint-pointed-at-a-copy.md).

| build | seed | the check that failed |
|---|---|---|
| before, at 5c287dd | 20790 | "dropped rows that had not expired": the recovery's horizon of dropped rows was later than the last version's horizon of expiry |
| after, and with [rows compared](N-keep-all-doubles-records.md) | 20370 | the recovery listed as unreadable a file that had been deleted before the loss |
| the same | 20689 | "a refusal changed the store" |

## Still open
None has been traced, so each may be a fault of the recovery or of the story's checks. The first would lose records if it is the recovery's. The story loses or puts back checkpoints and `commits/` at random, three times in a run, and kills some recoveries.
