# N: `stratum ingest` stores once the lines with which two generations of a file begin alike

- **State:** partly fixed
- **Test:** `cli::files::equal_lines_of_files_with_different_dates_are_each_stored_once`, `the_banner_of_each_generation_is_stored_once_through_rotation_and_compression`, `copies_of_a_growing_file_and_lines_with_equal_times_are_no_new_generation`, `a_generation_that_begins_as_a_deleted_or_overwritten_one_keeps_those_lines`, `files_of_one_name_in_two_folders_keep_their_equal_first_lines_and_a_copy_does_not`, `a_short_file_that_is_overwritten_with_equal_lines_is_new_each_time`, `equal_short_files_are_each_stored_but_not_their_copies_with_times`, `a_short_file_that_is_copied_and_truncated_keeps_the_lines_of_both`, `files_that_part_only_after_many_lines_each_keep_them_all`, `a_long_file_that_is_written_again_is_taken_for_a_copy_and_the_user_is_told`, `a_banner_of_hundreds_of_lines_is_stored_once_for_each_generation`, `a_long_file_that_begins_monotonously_is_not_stored_again_when_it_is_touched`, `a_short_file_that_grows_and_is_rotated_into_a_subfolder_is_the_same_file`, `an_equal_file_with_the_same_time_in_another_folder_is_not_left_out_silently`, `a_short_file_that_is_written_again_is_taken_for_new_and_the_user_is_told`, `a_shorter_file_that_parts_from_a_noted_one_near_its_own_end_keeps_its_banner`, `a_shorter_copy_is_still_known_once_its_file_is_gone`, `a_file_that_is_found_half_compressed_is_not_stored_again`, `a_copy_of_a_file_as_it_was_last_loaded_is_known_once_that_is_truncated`; open: `cli::files::known_issue_a_short_file_that_is_copied_without_its_time_is_stored_again`, `known_issue_a_file_that_is_overwritten_with_its_lines_and_more_seems_to_have_grown`, `known_issue_a_banner_is_stored_again_if_the_notes_are_lost_and_the_order_changes`, `known_issue_a_copy_of_a_length_that_was_never_loaded_is_stored_again`, `known_issue_a_copy_that_is_older_than_its_files_last_load_is_stored_again`

## How it showed
`backup-20270101.log` and `backup-20270102.log` each hold `backup failed`, without a time. One line is stored. Before E03's fix each date made another service, so both were, and every file that was rotated with a date was doubled.
A check from outside found the same for `shop/error.log` and `bank/error.log`.

## Cause
A line is known by its file's name before rotation and by the text up to its end.

## Fix
A file whose first lines state no time is compared with its earlier generations in the same folder. The lines that it shares with one of them get a mark in their uids: the name of the generation just before it, if that has a date,
or else the time of its last write. Neither changes as this file grows, is rotated or is compressed. A rotated file is a copy, and no generation, if the live file was born before it and has only grown since, from 16 different lines or more.

For files that are overwritten, gone or elsewhere, the loading machine keeps a note of each generation: hashes of its first 256 lines, then eight for each doubling of its lines, a digest of its text as far as the first stated time, the marks of its lines, and its folder, name, inode, birth and last write.
A file that parts from every note of its name is new, and its shared lines get a mark too. If it only repeats or continues a note, without a time, the file system decides:

| the file | is taken for |
|---|---|
| has that inode and has grown, or has that length and time of last write | the same file. If it is a copy in another folder, the command says so |
| follows a generation beside it that has the noted lines, or has another date in its name | a new one |
| is what `copytruncate`, compression, a rotation into a subfolder or a backup would have made of the noted file | the same file, and the command says so |
| was overwritten, touched, made anew, or lies in another folder | a new one if they share under 16 different lines. Otherwise a copy. The command says which |

The last row cannot be decided. In one history a job writes `backup failed` to `backup.log` on two nights. In another it does so once, and `scp` fetches that file on two nights. Each run sees the same in both, and one history wants two rows and the other one.
So a few lines are kept, since a double does less harm than a loss, and many are not left out silently.

A file of over 256 lines that is shorter than the noted one may part from it after the last hash that it reaches. 3207f60 took it for a copy, and left out its banner. It is now compared with the noted file itself, and counts as new unless that is still there and begins with it.
One that ends within a line, or cannot be unpacked to its end, is still taken for a copy, since a copy that is being made does so, and would be stored twice as a whole. `a_shorter_file_that_parts_from_a_noted_one_near_its_own_end_keeps_its_banner` fails without this.
The note keeps the digests of the last 16 files that were taken for its start, so they stay copies once the longer one is gone.
Of 40 random histories of three generations in two folders, with banners of 257 to 1,100 lines, 3207f60 left lines out in 27 and doubled some in 9, and this build in none. The five of the fourth review below are exact too.

No fix exists for a file that is overwritten in place with its lines and more. After `echo ok > f` and a run, `printf 'ok\nok\n' > f` and `echo ok >> f` leave the same inode, birth, times and bytes, and one wants three rows and the other two.
To warn would be to warn of every file that grows. Nor can a run without notes tell a file that another machine loaded from an equal new one.

`a_new_file_that_begins_as_the_rotated_one_doubles_nothing` expected the new file's one line to be left out. It now expects exactly that line more.

## Cost
Such a file is read again, as far as it agrees, for each earlier generation.
`stratum ingest` writes to `~/.local/state/stratum` again. A file that is edited within its first 256 lines, or before its first stated time, counts as new from its first line. A file without times is read once more, for its digest.
One of under 16 different lines is stored again if it is touched or copied without its time.
So is an older, shorter copy of a file of over 256 lines without times, if this build first loads it after the file itself has been loaded and deleted. The command says so.

## Still open
If a file is overwritten in place with the lines that it had and more, and those state no time, `stratum ingest` takes it to have grown, and silently stores only the further lines. So it does if another machine or 646a48f loaded the earlier file, or the notes are lost.
If it takes a file for a copy on a guess, it says so. Both are the two histories above. It also guesses so of a file that ends within a line or is packed and cut short, is shorter than a deleted one, has its first 256 lines, and parts from it only near its own end.
No note of bounded size can tell of every text whether it is the start of a longer one, so a run sees the same there as for a copy that is being made.
A note of 646a48f has only 256 hashes. So the first file that has those lines is taken for the noted one, and a run sees the same if it is a copy of that.
Have the job delete or rotate the file first, have its lines state a time, or pipe it.

First lines without a time may also be stored once more than they were written: if the notes are lost or another machine loads the files too, if 646a48f or older loaded files that began alike, if a rotated file is written to late or is compressed without its time.
Keep `--state-dir`. Without notes, a run that loads `bank/app.log` sees the same whether `shop/app.log`, with the same banner, was loaded before it or never existed, and the banner needs a mark in only one of the two.

A file of under 16 different lines without times is stored again each time that it is touched or copied without its time, as by a nightly `scp host:app.log . && stratum ingest app.log`, and the command says so. 646a48f stored it once. Copy with `scp -p`, `cp -p` or `rsync -t`.

A file of over 256 lines without times is stored again if it is the start of a longer one that was loaded and has since been deleted or truncated, and the command says so. `copytruncate` leaves such a copy if the file grows and is loaded between its two steps.
3207f60 stored it once, by a guess that left out the banners of other files. A note now keeps the digest from before its file last grew, so a copy of just that length is known. For any other length it cannot tell a copy from a file that parts near its end, and a double is the lesser harm.
That helps only if the copy's time is not before the file's last write, as when both fall in one tick of the file system's clock. An older copy passes for an earlier generation with the same lines, and is stored again without a message, as on 3207f60.

## Review
A second engineer compared the rows with the truth in 780 random histories of growth, three ways of rotation, compression, deletion, late writes, copies, two folders, runs side by side, lost notes and loads by 62a37f9.
The fix doubled a banner in 42 of 60 plain ones: `app.log*` names the newest file first, so no file stored it unmarked, and the oldest did so later. Two folders that were rotated on one day lost one. Both are mended
(`a_banner_is_not_stored_again_when_the_generation_before_changes_or_goes`, `the_oldest_generation_is_known_without_its_note_though_it_was_loaded_last`, `two_folders_that_are_rotated_on_one_day_keep_their_banners`, `files_that_part_from_others_with_an_equal_line_each_keep_their_banner`).
All 480 histories are now exact in which the notes are kept, this build makes every load, and each file has a line of its own. Of the other 300, 9 doubled a line and 177 left one out, most of them with files of nothing but `ok` and `failed`. The changed test is as strict.

The use of inodes and times came later. Its author compared it with the truth in 100 random histories of each kind, with three ways of rotation, compression, deletion and one or two folders:

| histories in which a line was | left out by 646a48f | left out silently | left out, and said | doubled |
|---|--:|--:|--:|--:|
| a banner, then lines of its own | 25 | 0 | 0 | 0 |
| only `ok` and `failed` | 34 | 1 | 1 | 0 |
| those, and overwritten in place | 53 | 5 | 6 | 0 |
| those, and deleted and made anew | 51 | 1 | 5 | 0 |

Each silent one is a file that was truncated, and had its lines and more by the next run. With long files, late writes doubled a banner in 3 of 100, compression without the time in 8, and notes of 646a48f in 5. No other line was doubled.

A third engineer ran logrotate itself, in 11 settings, on six kinds of file, with reloads in place and from an `rsync -a` mirror: 132 histories, each with 646a48f, with this fix, and with an upgrade halfway. The use of inodes and times had made two things worse:
- With a banner of 300 lines, all 44 histories went wrong, where 646a48f was right. A generation that was shorter than a note passed for its start, so up to 900 lines were left out, silently if the later lines stated times, and up to 640 were doubled. The hashes beyond the 256th line mend that.
- With `olddir`, a short file was stored again once it was compressed or copied there. A rotated file in a subfolder now counts as beside the live one.

All 132 are now exact. After the upgrade, 22 with that banner and no times doubled 38 lines once, and three of only `ok` and `failed` up to 3. None lost a line. The author's 900 histories end as before. In one of those with an upgrade, a banner is left out that 646a48f alone stores: its note of a deleted file of just that line has no inode, and passes to the next generation.
Reading found two more, both mended: only the first 256 lines counted towards the 16 different ones, and equal files that two machines wrote in one second were taken for one without a message.
The proofs hold, and the changed test is stricter. Their price is real: a short file without times that `cp` or `rsync` fetches without its time is stored again at every run, which 646a48f did not do.

A fourth engineer found no safe cure for that. `scp` truncates the file and writes the same bytes, as the job does, so whatever spares the copy loses the job's second `backup failed`. That loss was the worse bug, and the choice stays. But the double was silent, and the command now says so.
There were also 90 histories of three generations, with banners of 255 to 1,100 lines and loads that end at and around the further hashes. None doubled a line or lost one beyond a banner. Five lost a banner, each with a message, where 646a48f lost one silently in 26; in all of them the earlier file had been deleted.
With an upgrade after the first generation, the same 26 lost no more than with 646a48f alone, and 9 others doubled up to 10 lines.
A fifth read the change that adds the message, and found that it chooses the same note as before. The message came for a touched file, and not for one that was unchanged, had grown or had other lines.

A sixth tried to break the comparison of a shorter file with the noted one, and found two doubles that 3207f60 did not make. Both are mended, and their tests were seen to fail before.
- A run that found `job.log.1.gz` half written took it for a new file, and so did the next run, which found it whole: 5,000 lines became 10,000.
- An older copy that had been recognised was stored again by the first run after the longer file was gone: 400 lines became 700.

36 histories of four rotations (by renaming, copying, copying and truncating, into a subfolder and with dates; compressed or not; banners of up to 300 lines) were exact with this build, with 3207f60, and with an upgrade on the way. A script did the rotating.

A seventh tried those two mends on real nodes: a file that was found compressed to a tenth, a half and nine tenths; a half-compressed file that shared only its first 300 lines with a noted one; and a known copy that grew after its file was gone. No line was lost, and each count was that of 3207f60.

[The check from outside](../outside-checks.md) found the double after `copytruncate`, on 77ead25. An eighth engineer read its partial cure, and found that it cannot lose a line that 3207f60 kept.
The steps of its test gave 720 rows for 420 with 77ead25.
