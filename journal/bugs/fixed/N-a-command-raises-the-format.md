# N: `stratum retention` raises the format of an older store

- **State:** fixed
- **Found by:** a tester of 79a50df0, on real processes
- **Test:** `accidents::histories::a_command_leaves_the_format_of_an_older_store_alone`. The case that showed the bug fails on 79a50df0.

## How it showed
A newer command was run against nodes of c796b1d. None of them started again.

## Cause
It joins as a node that may lead, and each of those raises the format.

## Fix
A command does not lead a store of an older format. It asks the leader, and without one it refuses after 10 s. The same goes for `verify --repair`.
