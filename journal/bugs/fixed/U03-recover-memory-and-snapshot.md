# U03: `recover` needs much memory at a high rate, and its version may show expired rows

- **State:** fixed
- **Test:** `accidents::salvage::control::the_last_retention_and_the_settings_come_back_and_a_guess_hides_nothing`, `catalog::recovered_ids::tests::few_ids_are_in_memory_however_many_files_there_are`, `rebuild::tests::of_any_number_of_tries_one_is_kept`

## How it showed

Both were read in the code. The 20 GB at 1.9M records a second was computed, and has not been run.

## Cause

The recovered version had no mark of expiry, so as a `snapshot` it hid nothing. And the ids of every flush since the checkpoint's floor were held at once: as they were read, as rows to compare, and as the new catalog's packs.

## Fix

The recovered version has a mark, as any tick's.

A file's ids are let go once it has been opened, and read again when they are needed. Files that are known to have been committed need no comparing. The others are compared a million rows at a time (`rebuild/flushes.rs`).
The ids then pass through an index of 128 MiB, whose archiver writes them to `ids/` (`catalog/recovered_ids.rs`).

On a folder of 10 million records in 882 flushed files, the peak fell from 1,790 MiB to 266, and the processor time from 15 s to 8 (one run each). Before, 20 million took 3,506 MiB.

## Cost

Each lineage is read once or twice more. Ids that were under `ids/` already are written there again, and take twice the room until they are merged.

Comparing takes time in the square of the rows that are not known to have been committed. Those are many only if nothing has been merging, and `commits/` is lost or was written by 62a37f9.
Such a store of 20 million records in 2,001 flushed files had not been recovered after 70 s of processor time, when the run was ended. It used to take 31.

## Review

A second engineer read the code, and agrees with both parts. The memory was not measured.
