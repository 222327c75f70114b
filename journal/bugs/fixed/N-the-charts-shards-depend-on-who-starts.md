# N: The chart's store gets 2 or 8 shards of ids, by which role starts first

- **State:** fixed
- **Test:** `packages::chart::it_installs_with_all_its_parts_and_its_nodes_meet_the_restricted_standard`. Its new assertion was not run with the fix or without. `helm template` gave all four roles 8, 2 and 1 shards for 8,192, 2,048 and 600 MiB

Independent testing saw it. The node that creates a store goes by its own memory for ids, which depends on its role, and the number cannot be changed later.
The chart now sets `STRATUM_ID_SHARDS` for every role: one for each GiB of the catalog's memory, up to 8. `env` overrides it. A store that exists keeps its number.
