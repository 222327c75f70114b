# N: `stratum ingest` stores once the lines with which two generations of a file begin alike

- **State:** partly fixed
- **Test:** `cli::files::equal_lines_of_files_with_different_dates_are_each_stored_once`, `the_banner_of_each_generation_is_stored_once_through_rotation_and_compression`, `copies_of_a_growing_file_and_lines_with_equal_times_are_no_new_generation`, `a_generation_that_begins_as_a_deleted_or_overwritten_one_keeps_those_lines`, `files_of_one_name_in_two_folders_keep_their_equal_first_lines_and_a_copy_does_not`; open: `cli::files::known_issue_a_file_that_is_overwritten_with_equal_bytes_is_taken_for_a_copy`, `known_issue_a_banner_is_stored_again_if_the_notes_are_lost_and_the_order_changes`

## How it showed
`backup-20270101.log` and `backup-20270102.log` each hold `backup failed`, without a time. One line is stored. Before E03's fix each date made another service, so both were, and every file that was rotated with a date was doubled.
A check from outside found the same for `shop/error.log` and `bank/error.log`.

## Cause
A line is known by its file's name before rotation and by the text up to its end.

## Fix
A file whose first lines state no time is compared with its earlier generations in the same folder. The lines that it shares with one of them get a mark in their uids: the name of the generation just before it, if that has a date,
or else the time of its last write. Neither changes as this file grows, is rotated or is compressed. A rotated file is a copy, and no generation, if the live file was born before it and has only grown since.

For files that are gone or elsewhere, the loading machine keeps notes: the hashes of each one's first 256 lines. A file that parts from every note of its name, or states no time and has another date in its name, is new, and
its shared lines get a mark too. A file's note keeps both marks, so they hold when the files beside it are deleted or touched. If the notes are lost, those lines go unmarked and are known as the first generation's.

No fix exists for a file that is overwritten with all the bytes that it had. In one history a job writes `backup failed` to `backup.log` on two nights. In another it does so once, and `scp` fetches that file on two nights.
Each run sees the same name, inode, times, bytes and notes in both, and one history wants two rows and the other one.

`a_new_file_that_begins_as_the_rotated_one_doubles_nothing` expected the new file's one line to be left out. It now expects exactly that line more.

## Cost
Such a file is read again, as far as it agrees, for each earlier generation.
`stratum ingest` writes to `~/.local/state/stratum` again. A file that is edited within its first 256 lines counts as new from its first.

## Still open
If a file is overwritten with the lines that it had, or with those and more, and they state no time, `stratum ingest` takes it for a copy and stores them once. Pipe such a file, rotate it, or have its lines state a time.
The same holds for a file that is deleted or in another folder, if the two agree for 256 lines or to the end of one, or if another machine loaded it. Give each folder its own `--host`.

Such first lines may also be stored once more than they were written: if the notes are lost or another machine loads the files too, if 62a37f9 loaded the file but not the one before it, or if a file has no line that an earlier one lacks. Keep `--state-dir`.

## Review
A second engineer compared the rows with the truth in 780 random histories of growth, three ways of rotation, compression, deletion, late writes, copies, two folders, runs side by side, lost notes and loads by 62a37f9.
The fix doubled a banner in 42 of 60 plain ones: `app.log*` names the newest file first, so no file stored it unmarked, and the oldest did so later. Two folders that were rotated on one day lost one. Both are mended
(`a_banner_is_not_stored_again_when_the_generation_before_changes_or_goes`, `the_oldest_generation_is_known_without_its_note_though_it_was_loaded_last`, `two_folders_that_are_rotated_on_one_day_keep_their_banners`, `files_that_part_from_others_with_an_equal_line_each_keep_their_banner`).
All 480 histories are now exact in which the notes are kept, this build makes every load, and each file has a line of its own. Of the other 300, 9 doubled a line and 177 left one out, most of them with files of nothing but `ok` and `failed`. The changed test is as strict.
