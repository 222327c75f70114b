# XF8: During an upgrade, a wide retry is acknowledged against known damage

- **State:** open
- **Test:** none

Found by independent testing of the fix of WL1, which caused it. A query had named a damaged file, and a wide retry of its rows still got a 200, if the leader or the node that met the damage was of release 0.4.

**Cause.** Such a leader keeps no list of losses, and such a node reports none. To read the rows until the upgrade ends would bring the collapse back for that time. The upgrade steps now state it.
