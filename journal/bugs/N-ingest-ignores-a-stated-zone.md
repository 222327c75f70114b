# N: `stratum ingest` ignores the zone or the half of the day that a line states

- **State:** partly fixed
- **Test:** `ingest::text_line::tests::a_stated_zone_and_half_of_the_day_are_obeyed`, `cli::files::lines_that_646a48f_may_have_stored_keep_the_times_that_it_gave_them`; open: `cli::files::known_issue_a_line_whose_zone_was_misread_is_stored_again_without_the_notes`

## How it showed
Lines with `11:00:00+02`, `03:00:00 PST` or `11:00:00 PM` were stored hours off, and so were those with `UTC` under `--zone`.

## Cause
Only `Z` and an offset with minutes were read. Anything else after the time was taken for the message.

## Fix
After a date with its year, `AM` and `PM`, offsets in hours, `GMT+2` and the common names of zones are read. `CST` and `IST` each name several zones, so `--zone` decides, and the command asks for it.

A line's time is part of its identity, so a line that 646a48f misread would be stored again. That build left a note of each file that it loaded, and dated its last run by truncating the notes' lock. In a file with such a note, the lines from before that run are read as it read them, and the command says so. Later lines get the right times.

## Cost
Rows that were stored with a wrong time keep it. So do the lines of up to 10 minutes after the old build's last run, which it may still have read. A new `--state-dir` gives all lines the right times, as for a new store.

## Still open
If 62a37f9 loaded a file whose lines state `PM`, `+02` or a zone's name that differs from `--zone`, or if 646a48f did and its notes are gone, loading the file again stores those lines a second time, with the right times. With the notes, so it does for lines whose times lay ahead of the clock, as under a wrong `--zone`, and for all but one of the generations that share a banner of 256 lines or more. Rotate such files before the upgrade, and give the new build only newer ones.

Only the store then knows what the old build loaded. `stratum ingest` cannot ask it with a key that may only write, and to leave the time out of a log's identity would change every stored id.

## Review
A second engineer had 646a48f load a file with times in 11 forms, and the first fix load it again after it had grown. Its 1,342 lines gave 2,542 rows. With the use of 646a48f's notes they give 1,342, also under `--zone`, and rotation and compression add no double.
`UTC +02:00` was read as UTC, and is now read whole.
A third had 646a48f load 96 lines of two days in two generations, and this build load them twice. `PM`, `PST`, `CST` and `+02` gave no double. `PM` in a local time two hours ahead of `--zone` doubled the last 3 lines, once. A banner of 300 lines doubled one generation's 48, once, since 646a48f kept one note for both. Neither is mended. No line was lost.
