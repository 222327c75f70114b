# N: `stratum ingest` stores once the lines with which two generations of a file begin alike

- **State:** proved: no fix is possible for what is left, and [the manual](../../docs/log-files.md#loading-again) states it
- **Found by:** an engineer who was fixing other bugs. A reading of this file on c796b1d found the fix that was left
- **Test:** `ingest::file_identity::tests::histories`

## How it showed
`backup-20270101.log` and `backup-20270102.log` each hold `backup failed`, without a time. One line was stored. So it was for `shop/error.log` and `bank/error.log`.

## Cause
A line was known by its file's name before rotation and by the text up to its end.

## Fix
Up to c796b1d, the lines that a file shared with another known one got a mark. Eight reviews each found a history in which that guessed wrongly. Now all text that could recur has a mark, and a file shares one only on evidence: see [file-identity.md](../file-identity.md).

That cures three known issues. A banner is no longer doubled when the notes are lost and unchanged files come in another order. Nor is a copy that `copytruncate` made before the file's last load, whatever its length and time.
The test of that has its real order of times back, which commit 4accd2b had made equal: c796b1d stores 720 rows for 420 there.

These tests expected text that could recur to pass for a copy without evidence, which is what lost lines. They changed with docs/cli.md:

| in `cli::files` | now |
|---|---|
| `a_long_file_that_is_written_again…`, `a_long_file_that_begins_monotonously…` | 256 different lines are long, not 16 |
| `a_shorter_copy_is_still_known…`, `copies_of_a_growing_file…`, `files_of_one_name_in_two_folders…` | the copies have distinctive text |
| `a_shorter_file_that_parts_from_a_noted_one…` | a shorter file without times in another folder is kept |
| `an_equal_file_with_the_same_time_in_another_folder…` | it is kept, not left out with a message |
| `a_generation_that_begins_as_a_deleted…` | without notes its three lines are stored again |

## A second pass
Three losses had evidence against them that was not used. Their tests are in `ingest::identity::tests::peers`.
- A file that was made anew and renamed before any load was born after the noted one's last write, and that one's inode is gone. If it is short and packed, its time shows another write.
- Two fetches to one path that kept different times of last write are two files.
- An earlier generation passed for a snapshot of the live file, though a generation between them, or a note, showed that file to have begun anew. In a mirror that is written into, a file's age now counts for nothing.

Conversely, a file that has grown is the same file though its time of last write stepped back (`a_file_may_grow_after_its_clock_was_set_back`).

`fine_lines_of` in `cli::files` now states a date, since times of day alone are no longer distinctive. No count changed.

## A third pass
Truncation keeps a file's inode and birth, but frees its blocks. So on ext4 a note has the file's first block (`ingest::blocks`), and the tests are in `ingest::identity::tests::rewrites`.
- A block that has moved shows that the file was overwritten. A short one then keeps all its lines, and so does a long one after `copytruncate`. Of 450 overwrites of files up to 60 KB, all moved it. Of 300 of larger ones, 2 did.
- So a block that has stayed proves little, and does not tell logrotate's `copy` from `copytruncate`. Nor does it [show a touch](fixed/N-a-new-night-is-taken-for-a-touch.md).
- File systems that copy on write move blocks at any write, and are not asked.

The price is that a short file without dates which has grown, and is fetched into its place without its time, is stored again, as an unchanged one already was.
`zeros_that_a_program_allocates_ahead_are_no_text` now writes into its file as such a program does, where it truncated it. The `known_issue_` test of `copytruncate` does likewise, to stand for a file system that shows nothing.

Random histories, in which each generation repeats the last one's text, found two more losses of long files. Their tests are in `peers`.
- A longer file that was renamed to the counter of a deleted one passed for that one, grown. It is now the next generation, unless it is a copy with its time.
- Another machine's file passed for one that had moved, while the noted one was only rotated. Its inode is now looked for in its folder, and replicas' folders show no move.

## XFS
XFS shows the same. Of 60 overwrites 58 moved the first block, and of 60 appends none did, so it is asked too. There, 08b98cd stored 3 of an overwritten file's 6 lines, and now all are. `rewrites` tests this only if its temporary folder is on XFS, where it has been run.
The price is that `cp` shares blocks on XFS, so a file of one block moves when it next grows. Without dates, its lines are then stored again, and the command says so.

tmpfs and NFS show no blocks. An overlay does, but not whether the file system below it moves them at every write, which would double every short file that grows.

## Still open
In each row, a run sees the same files, notes and replies in both histories. So no loader is right in both.

**Lines are left out**

| if | since it looks like | to keep them would double | |
|---|---|---|---|
| a file is overwritten in place with its own lines and more, without dates, and its blocks do not show it | one that was appended to | every such file that grows | silent |
| a file is deleted, and the next has its lines and more, without dates, and is packed before any load | the first one, grown and packed | every such file that is rotated and compressed | silent |
| a file is overwritten with equal long text, or an equal long one takes the place of a deleted one | one that was touched, moved or fetched again | every long file at each `scp` | the command says so |
| a file gets all its long text and more between `copytruncate` and the next load, and its blocks do not show it | logrotate's `copy` | every long file at each such rotation | the command says so |
| two machines with no `--host` load equal long text, and share no notes | a second container loading one file | every long file at each run in a container | it says how many lines the node had |
| two machines' equal files with dates are fetched in turn to one path without their exact times, or lie there as `app.log` and `app.log.1` | one file fetched twice, or logrotate's `copy` | every short file at each `scp` | silent |
| two machines with no `--host` write equal distinctive text, and [nothing shows replicas](fixed/N-ingest-takes-peers-for-copies.md#still-open) | a copy | every file that is copied | it says so if the text could be a timer's |

docs/cli.md promises, as it did at c796b1d, that none of the third column is doubled. Have the job rename its file or state a time, and give each machine a `--host`.

**Lines are doubled,** and the command says so unless it has no notes

| if | since it looks like |
|---|---|
| a short file is fetched again without its time, or touched | a job that wrote the same again |
| text that is not distinctive is copied to another folder without its time, or with only the seconds | another machine's equal file |
| [logrotate's `copy`](FI3-a-mirrored-or-copied-file-is-stored-again.md#still-open) rotates a file without dates | `copytruncate`, and the same lines again |
| a short file that has not grown is rotated by `renamecopy` and packed at once | a job that wrote the same again |
| a mirror keeps an `app.log.0` that is not distinctive, and has since become `app.log.1` | two workers' files |
| a short file has grown or was copied, and there are no notes | another machine's file |
| a long file without times grows beside an earlier generation with the same 256 first lines, and there are no notes | the same. This one could be told by where the two part, which was not built |

## Review
A second engineer found the tests that use `fine_lines_of` less strict: with its former text, two of the three store a copy again (700 rows for 400, and 27 for 18), which c796b1d and 79a50df did not.
[That is mended](N-ingest-doubles-copies-that-it-knew.md), and `fine_lines_of` has its former text again.

A further one fetched 13 kinds of history in 9 ways, on ext4. The moved block keeps the lines of a job that overwrites its file, which c796b1d and 831e09a lose in silence. It doubles, and says so, a short file that has grown and is written out whole by `cp`, `>`, `ed` or vim's `backupcopy=yes`.
The loss is the worse, so that rule stays. The rule for a touch lost lines, and is gone. The two tests that now write in place are as strict as they were where blocks show nothing, and `rewrites` has the truncation.

## How it ended
[A file is new unless it is shown to be known](../file-identity.md#a-file-is-new-unless-it-is-shown-to-be-known) since afa2340c, which replaced the rules above. A file that is written over with equal text, or made anew without times and packed, is new. Two things remain. A file that is replaced unseen by all its text and more, in the same blocks or with the same times, leaves what growth leaves, and is taken as grown. A touched file leaves what a job leaves that writes the same again, and is stored again.
