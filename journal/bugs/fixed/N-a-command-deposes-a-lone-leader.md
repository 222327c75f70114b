# N: `stratum retention --store` makes a lone leader resign

- **State:** fixed
- **Found by:** a tester of 831e09a, as a lead; it repeated there
- **Test:** `scenarios::a_command_that_cannot_reach_a_lone_leader_leaves_it_alone`. It fails if a visitor may complain

## How it showed
The command was run on a machine that reached the bucket, but not the peer port of the only node. That node resigned, blamed its `--advertise`, and took no writes for 5 s.

## Cause
The command stands for the lead as a node does, so it also complained in the bucket of a leader that it could not reach. A leader without followers takes that for a fault of its own.

## Fix
A command never complains (`Config::is_visitor`). It says after ten seconds that no leader answers and what to do, and gives up after a minute with nothing changed, as it always did where the leader had followers.
