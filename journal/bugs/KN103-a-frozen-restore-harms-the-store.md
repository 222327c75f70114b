# KN103: A frozen restore can leave the catalog unusable

- **State:** open
- **Test:** none is expected to fail. `simulation::commands::no_write_of_a_restore_harms_the_store_that_goes_on_meanwhile` shows it with another seed in `for_each_write`

That test runs only seed 0. Seeds 6, 7, 16, 20, 23, 25 and 28 of 0 to 43 fail where the 27th write of the restore is held and its process is frozen. After a restart the store is `Unusable`, for "two histories" or for entries that "do not add up".
The cause was not found. Nor is it known whether release 0.3 has the fault, or whether the simulation is wrong. It holds up the fix of [KN106](KN106-a-restore-revives-sessions.md).
