# KN106: A restore revives sessions that were signed out

- **State:** fixed
- **Test:** `web/e2e/signon.test.ts`, which was seen to fail with release 0.3

A backup lacks the sign-outs that came after it, so those sessions were valid in the restored store until they expired.
A restore now leaves a mark, and sessions from before it are refused. [The decision](../../sessions-after-a-restore.md) has the options.
The mark's one further write took the simulation's seed 0 to [KN103](KN103-a-frozen-restore-harms-the-store.md), which had to be fixed first.
