# TZ6: A generation outside the patterns is lost or doubled once it is renumbered and packed

- **State:** ended by a redesign
- **Test:** `cli::follow::restarts::a_file_that_is_renumbered_and_packed_outside_the_patterns_is_read_once_it_has_one`
- **Caused by a fix:** [CV8](../CV8-what-the-follower-loses.md), for the double

Found by independent testing. With the pattern `app.log`, one start found `app.1.log`, and before the next, rotation made that `app.2.log.gz`. If the store had been away, its unsent lines were lost: 30 of 40. If it had not, and the packer gave the archive a new time, it was stored again: 60 rows for 40 lines. The test shows the loss.

**Cause.** The first start records the name `app.1.log`, and `app.2.log.gz` does not extend that, so the archive is not known as that file. The search for later generations goes by the time of a file's last write, so it takes in an archive with a new time.

**Turned down.** To undo the search for later generations, or to leave archives out of it. Either loses whole generations, which is worse than this double. A cure would keep the log's own name with each known file, and compare names with that. It was not built.

A pattern that matches the rotated names avoids the loss.

**Outcome.** Now [the follower ships what its patterns name](../../following-by-patterns.md). It asks for a pattern when it finds `app.1.log`, which is before the archive is made, and the archive is read once it has one. Without a pattern no archive is read, so none is doubled.
