# N: A line that the recommended Collector reads again after a kill is stored twice

- **State:** fixed
- **Test:** `cli::follow::sweep::no_history_of_logrotate_and_kills_loses_a_line`

## How it showed
A check from outside killed the Collector of `deploy/collector.yaml` six times while it tailed a file. In one run of four, 100 of 13,680 lines were stored twice. None was lost.

## Cause
The Collector saves its position in a file after it has queued the lines. Killed in between, it reads them again, and they got new uids.

## Fix
The Collector reads a file in batches of up to 100 lines from its saved position, so after a kill the batches begin where they did before. A batch is named by a hash of its lines, as far as they have begun with different times whose fractions have 18 digits in all:
six in milliseconds, or three finer ones. Each of its lines, dated or not, gets a uid of that name, the machine, the path and the offset. Another file would need the same lines at the same offsets, with all those times, which neither a quick restart nor a clock that repeats itself brings about.
Any other batch gets random uids.

The first fix gave every dated line a uid of its machine, path and offset. That lost a line if a file was replaced within a second, or under a clock that repeats itself, by one with the same line in the same place.

No setting can do better without such a loss. In one history the Collector reads `07:00:00 up` at offset 0, is killed before it saves its position, and reads the line again. In another it reads that line, the file is replaced by one that begins alike and differs later, and it reads the new line.
By the source of `pkg/stanza` 0.165, a line comes with its text, offset, number and time of reading, and with its file's names, owner and mode, which are equal in both histories or differ in both. The inode and the fingerprint are not passed on, and no operator or statement keeps state across a restart.
Only `header` stores attributes of our own with a file's position, but it needs a pattern that matches the first line and no other, and drops that line.

## Cost
Lines with times in whole seconds, which the first fix stored once, are doubled again. The Collector takes 26 µs of CPU for a dated line and 24 for another, where the first fix took 37 and 25 (200,000 lines, one run each, on a busy machine).
It needs `HOSTNAME`, and without it gives random uids.

## Still open
If the Collector is killed while it tails a file, it may read the last lines again. They are then stored twice unless six of their batch begin with a date and different times in milliseconds, or three with finer ones. Have the program state such times first, or stop the Collector with SIGTERM.

## Review
A second engineer reviewed the first fix and found the loss. The present one was run with 40 kills, 0.3 to 1.2 s apart, while four files grew to 32,808 lines each. None was lost. None was doubled with times in milliseconds or microseconds; 22,300 were with whole seconds, and 27,600 without times.

A third engineer lost and doubled no line with fine times through logrotate's `create` and `copytruncate`, with equal lines in one file and in two, and across a change from 646a48f's settings. In two runs with 13 kills under other faults, no line in whole seconds was lost. None was doubled in one, and 100 were in the other.
The proof is for offset 0, which left a fix to try: to name a batch in whole seconds by 18 of its lines, beyond the file's first megabyte. Two files of 20,001 lines that differed only in a pid, as under a clock that repeats itself, then lost 3,900 lines. The present settings lost none, and stay.
The changed test of rereads is as strict for fine times, since it needs each of its six formats. For whole seconds it has become the known issue.

## How it ended
[`stratum ingest --follow`](../../following.md) has replaced `file_log` as our way to ship files. A line has the same uid at every reading.
