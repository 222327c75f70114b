# N: `stratum ingest` stores copies again that c796b1d knew

- **State:** proved: no fix is possible for what is left, and [the manual](../../docs/log-files.md#loading-again) states it
- **Found by:** a reviewer of the fix of FI1
- **Test:** `ingest::file_identity::tests::histories`

## How it showed
831e09a stores each of these twice.

| the copy | now |
|---|---|
| of a log with times of day, in another folder or under a rotated name | times at 8 different steps could not recur. At even steps they are presumed a copy's, unless the folders are replicas' or it is another generation |
| of such a log that begins in hour 0, as a daily one does | only one that begins in the first minute is a stopwatch |
| of `04:00:00,123,INFO`, or of journald's JSON | the parser is asked for the times |
| that `sed -i.bak` leaves of a file with dates | two dated events are no banner |
| that `zcat` leaves beside an archive, with dates | the same. [Without dates](fixed/N-an-unpacked-copy-takes-its-archives-note.md) it is a copy without its time |
| in a mirror whose original was touched | a replica's last write would be within seconds of the first, or of a zone's offset |

## Cause
What makes text distinctive or long is part of the uids, and so is strict and frozen. The same measure decided whether a file is that of a note, which needs neither.

## Fix
An opening has further measures that are only evidence, so no uid changes. `cli::files` has its former `fine_lines_of` again.

## Cost
Equal times of day at uneven steps are stored once, though a simulation with one seed could repeat them. So is a schedule of milliseconds in two folders without numbers that are named together, and the command says so.

## Still open
- A short log whose times of day begin in the first minute is the same bytes as a stopwatch's, and is stored again if it is fetched without its time. So is one with under 8 such times.
- A copy in whole seconds or without times, under a name such as `app.1.log` or `app-2.log`, is the same as [a replica's file](fixed/N-a-replica-without-a-number-is-stored-once.md), whose loss is the worse. The command says that it stores it again.
- What `zcat` makes of a file with only one dated line is stored again, and the command says so. That line could be a banner, with which `copytruncate`'s next copy begins too.
- Without the notes, only the frozen measures count.

## Review
A second engineer ran 800 random histories on new seeds, also with `scp` and `rsync --inplace`. None lost a line that 831e09a keeps, but further ones found [a loss](fixed/N-an-unpacked-copy-takes-its-archives-note.md). The former `known_issue_` case of a shorter copy is covered by `cli::files`.

## How it ended
[A file is new unless it is shown to be known](../file-identity.md#a-file-is-new-unless-it-is-shown-to-be-known) since afa2340c, which replaced the rules above. A copy whose original stays leaves what a replica's or another machine's equal file does. It is stored again unless its text is unique, or only `.gz` or `.bak` tells the names apart.
