# N: The recommended Collector takes files that begin alike for one

- **State:** fixed
- **Test:** `cli::follow::rotation::a_file_that_equals_its_predecessor_is_stored_too`, `a_shorter_file_that_follows_one_with_the_same_banner_is_stored`

## How it showed
Two files began with the same long banner, and no line of one of them was stored. A file that was written twice with `job ok` gave one row. docs/collector.md named neither loss.

## Cause
The Collector's `file_log` knows a file by its first 1,000 bytes alone. Those lines never reach Stratum.

## Fix
`deploy/collector.yaml` raises `fingerprint_size` to 8 KiB. By the source of `pkg/stanza` 0.165, no setting makes it tell files apart by anything but their first bytes.
With `on_truncate: read_whole_file`, a file that is shorter than the position that was saved for its fingerprint is read from its start.
The Collector reads its files in batches of half of `max_concurrent_files`, and leaves out equal fingerprints only within a batch. That limit is raised to 8,192, so that 4,096 files make one batch.

## Cost
The Collector reads and saves that much of each file at every poll. With 100 idle files it took 5.6% of a core, where it took 2.7% (one run each). Positions that were saved with the shorter fingerprint still hold, but to go back to it reads every longer file again.
A copy that matches `include`, comes first by name and is found half made is taken for a truncated file, and its lines are read again. So are the remaining lines of a file whose end is cut off.
It keeps a descriptor open for each file: 3,015 for 3,000 files, where it had 926.

## Still open
[CL5](CL5-the-collector-cuts-and-misses-lines.md) has since raised the fingerprint to 16 KiB and the limit to 16,384, and set `on_truncate: read_new`.
Of files that exist at once and agree in their first 16 KiB, the Collector reads one. It takes a new file that begins with all of a recent, shorter one for that file, and skips as much as it had read there. Have each file's first line state a time, or raise `fingerprint_size`.
Among over 8,192 files, two that agree in 16 KiB may fall into different batches, and are then stored again at every poll. Keep `max_concurrent_files` at twice the number of files.
[Four more settings were tried](CL5-the-collector-cuts-and-misses-lines.md#what-was-tried), and none reads both once. The Collector's maintainers know of it, as issue 46496 of opentelemetry-collector-contrib, which is open. A receiver for each file would tell files that exist at once apart, but not a file from its successor, and it must be named before the file exists.

## Review
A second engineer found a setting left to try, `on_truncate`. Files with a banner of over 8 KiB were rotated by logrotate's `create` and `copytruncate`, each shorter than the last. Of 10,400 lines, 3,200 were stored without it, and all with it.
Files of 3 to 2,000 lines that were read with 646a48f's settings, and then with these, lost and doubled nothing.

A third engineer found that `on_truncate` had caused a bug. With 700 files between two that began alike, the two shared a position, and the shorter passed for truncated at every poll: 14,910 rows were doubled in 15 s, without end. With the higher `max_concurrent_files` none was, among 700 or 3,000 files, and one of the two is left unread, as among few.
A fourth read that change, found no fault, and did not run the Collector.

## How it ended
[`stratum ingest --follow`](../../following.md) has replaced `file_log` as our way to ship files. It knows a file by its inode.
