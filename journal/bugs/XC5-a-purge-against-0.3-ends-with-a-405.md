# XC5: `stratum purge` against a node of 0.3 purges, and then fails with a 405

- **State:** open
- **Test:** none

Found by independent testing. The command sweeps through a route that 0.3 lacks. Code for an old server is not worth keeping, so the upgrade steps say to point new commands at new nodes.
