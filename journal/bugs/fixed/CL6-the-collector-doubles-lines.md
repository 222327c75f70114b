# CL6: The Collector doubles lines with other dates, files that were away, and files with a banner after an upgrade

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `cli::follow::restarts::a_file_that_was_away_is_not_stored_again`

## How it showed
After a kill, lines with Tomcat's, klog's or American dates were stored twice. A folder that was away for 1.5 s was read again from its start. After `fingerprint_size` was raised, a new file with an idle one's banner took its position.

## Cause
The uids knew a list of dates. A missing file's position was kept for three polls. The Collector lengthens a saved fingerprint only when it reads from that file.

## Fix
Any date will do before a fine time, after anything but prose. Positions are kept for a minute. The first two cases were run again, and hold.

## Cost
A deleted file counts as a predecessor of an equal one for a minute.

## Still open
A file that is away for over a minute is read again; a longer memory would skip new files that equal deleted ones. No setting renews an idle file's fingerprint, so the upgrade has a step for it: `Reader.Read` lengthens one only after it has read a byte, and a change of `fingerprint_size` only shortens it.
To sort the files by `mtime` lets the idle one claim its position first. But it also puts the copy that `copytruncate` makes before the live file: [in a run](CL5-the-collector-cuts-and-misses-lines.md#what-was-tried) with a writer that does not append, the live file was never read again.

## Review
A second engineer read the wider pattern of dates, and renamed files while the Collector was down. Nothing was doubled.

## How it ended
[`stratum ingest --follow`](../../following.md) has replaced `file_log` as our way to ship files. A file's label outlasts its absence.
