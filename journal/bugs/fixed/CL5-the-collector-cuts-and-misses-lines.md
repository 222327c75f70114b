# CL5: The Collector cuts buffered lines in two, and misses a file that was rotated while it was down

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `cli::follow::rotation::a_deleted_file_is_read_to_its_last_line`, `cli::follow::restarts::what_was_rotated_while_it_was_down_is_read_though_no_pattern_matches_it`

## How it showed
A program that writes through stdio had one line of each buffer stored as two. Lines that were written between the last poll and a rotation were never stored: 6,158 of 395,000 in a run with restarts and both modes of logrotate.

## Cause
`force_flush_period` was 500 ms, and `include` named only the live files.

## Fix
A line waits an hour for its newline. `include` has the rotated files, by counter or by date, and the Collector goes on in them from its position. That needs `on_truncate: read_new`: with `read_whole_file`, one slow `copytruncate` doubled 2,546 lines. Both cases were run again, and hold.

## Cost
Each poll saves the fingerprints of the rotated files too. An upgrade needs four steps.

## Still open
The fix brings three rarer losses, and doubles [a short copy](N-the-collector-reads-a-short-copy-again.md) and [a linked file](N-the-collector-reads-a-file-and-its-link.md). A file that equals its rotated predecessor is not read. Of a file that shares 16 KiB with a longer predecessor, what the first poll finds is skipped. A last line without a newline is lost if its file goes within the hour.
The Collector knows a file only by its first bytes. `exclude_older_than` would forget idle live files too, and double them; a second receiver for rotated files cannot share the first one's positions. `compression: auto` compares the position with the compressed length, and so doubles lines. `skip_unmodified_files` does not keep a rotated file from its successor, which takes its position from among the closed files instead. The old settings lost lines at ordinary rotations, which is worse.
The fix had also made polls a second apart, which [lost more lines](N-the-collector-and-a-writer-that-does-not-append.md), and was undone.

### What was tried
In `fileconsumer/file.go`, `makeReaders` leaves out a file whose first bytes equal another's, and `newReader` gives a saved position to the first file that begins with its bytes. Neither looks at a name or an inode, and both come before every stage that can be configured.
Each setting that reaches them was run on the real Collector:

| setting | a file equals its predecessor | two files share 16 KiB | a copy and its file begin with a hole |
|---|---|---|---|
| as shipped | the later is lost | one is lost | the copy's last lines are lost |
| `ordering_criteria`: the oldest first | the same | the same | **the live file is never read again** |
| `ordering_criteria`: only the newest of each name | the same | **a line is stored at every poll** | the same |
| `skip_unmodified_files` | the same | **stored without end** | **stored without end** |
| `max_concurrent_files: 2`, so that each file is a batch | the same | **stored without end** | **stored without end** |

For the last line, we kept each line's newline, flushed after 0.5 s, and had the operator `recombine` join the pieces. That stored the last line of a deleted file, and a line that came in two pieces.
But the position is then saved beyond a piece that is only in memory, so a kill lost the start of a buffered line. And a rotated file's last line was joined to its successor's first, since the operator knows a file only by its path.

The script could exclude a rotated file once that has been read, so that an equal successor is taken for new. That was weighed and not built: it takes two restarts for each rotation, and a record of what has been read that outlasts the script, or the file is stored again.

What is left is to tell files apart by their inodes. That takes a change in the Collector, or a program of our own in place of `file_log`, which has not been tried. `stratum ingest` does tell such files apart, but follows none.

## Review
A second engineer ran logrotate on 40 busy files. With `create` each line was there once; `copytruncate` [doubles a file now and then](N-the-collector-reads-a-short-copy-again.md), and [a link to the day's file](N-the-collector-reads-a-file-and-its-link.md) always does. The changed tests are as strict as before, but for `a_shorter_file_that_follows_one_with_the_same_8_kib_is_read`, whose banner now fits the fingerprint. Its case is `known_issue_a_shorter_file_that_follows_one_with_the_same_16_kib_is_skipped`.

## How it ended
[`stratum ingest --follow`](../../following.md) has replaced `file_log` as our way to ship files. It sends the last line of a file that leaves, and reads rotated files, packed ones too.
