# The follower ships what its patterns name

This replaces a guess in [the follower](following.md). [docs/cli.md](../docs/log-files.md#following-files) has the rule for users.

## The problem

Release 0.3 tried to ship rotated files that no pattern named. If the followed `app.log` had become `app.2.log`, it took every later file whose name differed only in its numbers, and it knew an archive by its text. Three bugs were left, or came of that:

- Another program's `app.2.log` was shipped ([CV8](bugs/CV8-what-the-follower-loses.md)). The test that had shown this was changed to other names.
- A generation that was renumbered and packed was lost, or stored again ([TZ6](bugs/fixed/TZ6-a-moved-generation-that-is-renumbered-and-packed.md)).
- Whenever the followed file was not found, whole generations were lost, and nothing said so.

The last cannot be cured by a better guess: an `app.1.log` that no follower opened looks the same whoever wrote it.

## Options

| | neighbour's file | generations outside the patterns | verdict |
|---|---|---|---|
| Keep the search, and compare with the log's own name | shipped | TZ6's case is found; the others are lost in silence | One more guess |
| Know files by a fingerprint of their first bytes, as Filebeat and Vector do | not shipped | not read either | It changes every uid, and skips files that begin alike |
| **Patterns say what is shipped, and the follower asks for a missing one** | not shipped | read once they have a pattern | Chosen |

The file that was open is still read to its end, since its inode proves whose it is.

## When it asks

A warning is of use only if it comes before an outage, and only if it is rare.

- **While it runs,** when a followed file has been outside the patterns for over five polls. One poll is too few: a listing that races with rotation misses a file, and logrotate's `renamecopy` hides one as `app.log.tmp`. A deleted file gets no warning, since that is how every old generation and every pod ends.
- **At a start,** when it finds the file outside the patterns, or does not find a log's *latest* file. Older files are deleted in the ordinary course of rotation. A log whose folder has gone, as a pod's has, gets none.

The first plan warned only for a file that had the log's own name. That misses `app-20270104.log`, which Logback packs to `app-20270104.log.gz`. The latest file is also noted before any is identified: after `copytruncate`, the new text at the same inode would be the latest, and is found.

A log that was empty whenever a follower ran has no known file, so nothing can be missed for it, and no warning comes.

## Whose file it is

A follower knew its files by a hash of its absolute patterns. So another working folder ([TZ1](bugs/fixed/TZ1-a-relative-pattern-in-another-working-folder.md)), one more pattern, or a state from 0.2, which has no such hash, made it forget them. That matters more now, since the warning asks users to change their patterns.

A file is now also its own if a pattern matches the file's last path. The hash stays for files that are reached through links, and for those already outside the patterns.
A deleted file's copy is taken over on the same test, unless another store or key has a position in that file: the copy is deleted once it is sent, and the other follower would lose it. Every copy that is left is named at each start, with the command that sends it.

## Small fixes beside it

- **A clock that is a day ahead.** The follower sends `Stratum-Acknowledged`, as the Collector does. A load does not, since a person reads its exit code and can run it again.
- **A new login.** The client reads its saved session again after a 401. To read it for each request would move a running follower to another tenant as soon as someone else signed in.

## The model test

`cli::follow::sweep` has four more schemes of the real logrotate, with `extension .log` and `olddir`, each without and with its patterns, and with a neighbour's `app.99.log`. Each line is stored or its log was named in a warning; with the patterns no line is lost and no timed one doubled; and no line of the neighbour's is stored.
On 0.3 it fails, as do the eleven other new tests of the follower and its zones.

## The leads

**The sweep that once lost lines** ([following.md](following.md#measured)). 80 histories of each of the two sweeps, on a machine with three times as much work as cores, lost none. So it stays unexplained, and a stray SIGKILL remains the likeliest cause. [A model of the races](following-through-races.md#what-is-left) did not explain it either.

**Is each double of the loader's sweep a stated one?** Of 120 histories of logging, rotation and loads, none lost a line and 33 doubled some. In each the command said that it stored a file as new.

| the text, and what was done to it | histories |
|---|--:|
| It has no times | 19 |
| It is timed and not unique, and logrotate's `copy` leaves the original | 5 |
| The same, in a mirror that deletes nothing | 8 |
| One line, which is too few to be timed | 1 |

To check the last three rows, 120 further histories had only timed kinds of text, no `copy`, and no such mirror. None lost a line. 15 doubled one to three, which is what a generation of those histories has within its first second, before it counts as timed.
So every double is of a kind that [the manual](../docs/log-files.md#loading-again) lists: text that may be a copy, or equal events. Those runs also had a frame after every seventh line, so they tried [joined stack traces](stack-traces.md) through 28 schemes of rotation.
