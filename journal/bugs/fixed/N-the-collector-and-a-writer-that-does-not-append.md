# N: Under `copytruncate` the Collector loses lines of a writer that does not append

- **State:** fixed
- **Found by:** a tester of the fix of CL5
- **Test:** `cli::follow::rotation::holes_cost_no_line`

## How it showed
`program > app.log` was rotated 12 times. Of 1,257 lines, 175 were lost, where the settings of c796b1d lost 56.

## Cause
Such a writer goes on at its offset, so the file and its copy both begin with a hole. The Collector takes them for one, and what was written since the last poll is only in the copy. [CL5](CL5-the-collector-cuts-and-misses-lines.md) had made polls a second apart.

## Fix
Polls are 200 ms apart again, and the same run lost 19. Requests of files are joined up to 2 KiB, so that five times as many polls make no more requests than acks allow.

## Cost
Fingerprints are read and saved five times as often: 300 idle files take 21% of a core, where they took 4%, and 14% with the settings of c796b1d (one run each). Up to about 2,000 small requests of files can be in flight, which a start writes back one by one.

## Evidence
The first two tests do not pass with the settings of 79a50df.

## Still open
The lines of the last 200 ms before each rotation. No setting tells two files that begin with the same 16 KiB apart: [four were tried](CL5-the-collector-cuts-and-misses-lines.md#what-was-tried), and three lose or double more. Write with `>>`, or rotate by renaming.

## How it ended
[`stratum ingest --follow`](../../following.md) has replaced `file_log` as our way to ship files. It sees the truncation, and reads the rest from the copy. What logrotate cuts off unread is in no file.
