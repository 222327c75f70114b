# NX11: A line that Docker or CRI cut at 16 KiB is stored as several logs

- **State:** fixed
- **Test:** `containers::tests` in `stratum-logparse`; `cli::reading::the_parts_of_a_containers_line_are_one_log_and_are_stored_once`

## Cause
Each line of the file was read by itself.

## Fix
[The parts of each stream are joined](../../lines-that-were-lost-or-misread.md#lines-that-docker-or-cri-cut), under the uid of the last.

At first, a load without `--follow` that ended within such a line stored its start, and a later one the whole. Now those parts wait by the same rule as a last line without a break:
while there is a sign of a writer (`cli::reading::a_cut_line_waits_for_its_end_while_its_file_is_being_written`).
