# N: `stratum ingest` ignores the zone or the half of the day that a line states

- **State:** partly fixed
- **Test:** `ingest::reading::tests::the_common_layouts_are_read_rightly`, `cli::files::lines_that_646a48f_may_have_stored_keep_the_times_that_it_gave_them`, `a_line_whose_zone_was_misread_is_not_stored_again_without_the_notes`, `only_the_lines_that_are_stored_with_a_misread_time_keep_it`, `a_line_with_its_own_uid_is_not_taken_for_that_of_twelve_hours_before`, `a_load_does_not_wait_for_a_node_without_the_query_role_to_answer`; open: `cli::files::known_issue_a_misread_line_is_stored_again_without_the_notes_if_the_key_may_not_read`

## How it showed
Lines with `11:00:00+02`, `03:00:00 PST` or `11:00:00 PM` were stored hours off, and so were those with `UTC` under `--zone`.

## Cause
Only `Z` and an offset with minutes were read. Anything else after the time was taken for the message.

## Fix
After a date with its year, `AM` and `PM`, offsets in hours, `GMT+2` and the common names of zones are read. `CST` and `IST` each name several zones, so `--zone` decides, and the command asks for it.

A line's time is part of its identity, so a line that 646a48f misread would be stored again. That build left a note of each file that it loaded, and dated its last run by truncating the notes' lock. In a file with such a note, the lines from before that run are read as it read them, and the command says so. Later lines get the right times.

62a37f9 left no notes, and notes get lost. So the command also asks the store (`cli/src/ingest/misread.rs`). For a request with lines that the older builds read otherwise, one query finds the uids and times of the stored logs at the old times.
A line that is among them is sent with its old time again, and the server knows it. The command leaves out no line itself. It does not ask about JSON lines that bring their own `log.record.uid`, nor about lines from more than a day after this build first loaded a file of that name.
The third test fails without this. 62a37f9 and 646a48f each loaded 50,000 lines with times in six forms, and this build loaded the file three times without their notes, after it had grown to 60,000. That gave 60,000 rows. After 62a37f9, 3207f60 made 102,857.

## Cost
Rows that were stored with a wrong time keep it. So do the lines of up to 10 minutes after the old build's last run, which it may still have read. In a new store, a new `--state-dir` gives all lines the right times.
Each request with such older lines waits for a query, of up to 20,000 lines' uids. If queries fail, the run waits 20 s once, and warns. If the node lacks the query role, it warns at once. The notes have one more file for each name, `first-load`.

## Still open
The store cannot be asked with a key that may only write, or through a node that answers no queries, or none for 20 s. Then, if 62a37f9 loaded a file whose lines state `PM`, `+02` or a zone's name that differs from `--zone`, or if 646a48f did and its notes are gone, loading the file again stores those lines a second time, with the right times.
With the notes, so it does for lines whose times lay ahead of the clock, and for all but one of the generations that share a banner of 256 lines or more. Give the command a key that may also read, or rotate such files before the upgrade.
Asking does not help a line that brings its own `log.record.uid`. The stored log with that uid at 9 AM may be this line's 9 PM, misread, or the same message of a program that numbers its logs anew at each start, and the rows are the same.

The command cannot cure that. In one history the old build has loaded the file, and in the other it has not. A run sees the same file, no notes and the same replies in both. It must send the wrong time in the first, and the right one in the second.
Nor can a node, from what it is sent: a log with a stored uid and another time is another log, as when a program numbers its logs anew at each start. It would take a second time in each log that only this command sends, and a second id to look up in the write path. That was not built.

## Review
The JSON line of `only_the_lines_that_are_stored_with_a_misread_time_keep_it` lost its uid, since such a line is no longer asked about. Another engineer checked that change: the assertions are the same, and lines with uids have a test of their own.

A second engineer had 646a48f load a file with times in 11 forms, and the first fix load it again after it had grown. Its 1,342 lines gave 2,542 rows. With the use of 646a48f's notes they give 1,342, also under `--zone`, and rotation and compression add no double.
`UTC +02:00` was read as UTC, and is now read whole.
A third had 646a48f load 96 lines of two days in two generations, and this build load them twice. `PM`, `PST`, `CST` and `+02` gave no double. `PM` in a local time two hours ahead of `--zone` doubled the last 3 lines, once. A banner of 300 lines doubled one generation's 48, once, since 646a48f kept one note for both. Neither is mended. No line was lost.
A fourth tried to break the question to the store, and found two faults. Both are mended, and their tests were seen to fail before.
- In a store that no older build had written, a line of 9 PM with its own uid was sent with the time of an equal line of 9 AM, and was lost. Such lines are no longer asked about, so the JSON line of `only_the_lines_that_are_stored_with_a_misread_time_keep_it` now has no uid.
- Every run through a node without the query role waited 20 s.

On a busy machine, 300,000 lines with `CET` took 5.3 and 6.4 s, and as many that need no query 4.8 and 4.3 s. Stale answers and several tenants were only read: the query goes with the load's own key, and a row that it misses costs a double, as before.

A fifth read those mends, and loaded equal lines of 9 AM and 9 PM with one uid of their own. Each was stored once, at its right time.
