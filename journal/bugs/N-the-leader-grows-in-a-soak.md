# N: The leader's memory does not level off within an hour's soak

- **State:** open
- **Test:** none in `make test`. `stratum-lab check --scenario soak --duration 1h --seed 63001` showed it

## How it showed
That run of 08b5599, on three cores, acknowledged 41.6 million records and broke `LevelMemory` alone. The leader's median in each fifth of the hour was 507, 553, 590, 614 and 645 MiB, of 1,024.
From the middle fifth to the last it grew by 55 MiB, where 51 are allowed. No node passed `--memory`: the highest peak was 806 MiB.

## Cause
Not known. It may be a cache that is still filling, or a leak. The run was made once, and no other soak has been made since 62a37f9.

## Still open
All of it. Watch a leader's memory, and leave its container some room above `--memory`.
