# TM3: `verify` and `backup` take a bad sector in a file of ids for an outage

- **State:** open
- **Test:** none yet
- **Caused by a fix:** 082feffa

Found by independent testing. If a sector of a folder's file of ids gives EIO, `verify` says that the catalog is unavailable, and neither calls the file damaged nor gives the cure. So does `backup`, if both copies have one. Both still fail, and name the path.

**Cause.** `is_waited_for` now includes files of ids, so their read errors are `Unavailable`, which these commands pass on.

No fix has been tried.
