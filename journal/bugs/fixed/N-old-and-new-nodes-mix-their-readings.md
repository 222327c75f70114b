# N: Old and new nodes mix their readings of a line in one answer

- **State:** fixed
- **Found by:** a tester of [the fix for coloured keys](N-logfmt-misses-coloured-keys.md), on real processes
- **Test:** `wire::tests::other_readings_of_lines_take_another_version`. It only pins three readings to the version. The tester's script, with a node of 831e09a, failed before the fix and now holds

## How it showed
Beside a query node of 831e09a, `parse logfmt | stats count(took)` gave 381,696 for 600,000. It went on doing so once that node had gone, from the cache of aggregates.

## Cause
`logfmt_field` had changed, as had functions of SQL, but `STATES_VERSION` had not. So the two releases shared scans.

## Fix
The version is 3. Nodes of 831e09a and newer ones share no scans and no shuffles.
