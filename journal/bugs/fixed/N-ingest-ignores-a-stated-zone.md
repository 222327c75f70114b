# N: `stratum ingest` ignores the zone or the half of the day that a line states

- **State:** ended: [rolling upgrades begin at 9246220c](../../feature-level.md#what-was-deleted)
- **Found by:** an engineer who was fixing other bugs. A reading of this file on c796b1d found the fix that was left
- **Test:** `cli::files::a_line_is_not_stored_again_when_it_is_read_otherwise`, `a_line_with_its_own_uid_is_not_taken_for_that_of_twelve_hours_before`

## How it showed
Lines with `11:00:00+02`, `03:00:00 PST` or `11:00:00 PM` were stored hours off, and so were those with `UTC` under `--zone`.

## Cause
Only `Z` and an offset with minutes were read. Anything else after the time was taken for the message.

## Fix
After a date with its year, `AM` and `PM`, offsets in hours, `GMT+2` and the common names of zones are read. `CST` and `IST` each name several zones, so `--zone` decides, and the command asks for it.

A line's time was part of its identity, so the mend would have stored misread lines again. Up to c796b1d the command therefore asked the store which lines it had at the old times, which a key that may only write cannot do.
Now [a line is known by its text alone](../../file-identity.md#how-a-line-is-read-is-no-part-of-it), and the node also looks up the ids that it had under either reading. That takes no query.

The tests used to have the present build play the old one. They now store the very logs that c796b1d made of a file, with its times or with the misread ones, and have the line with its own uid back that commit 4a40c45 had dropped.
`a_line_is_not_stored_again_when_it_is_read_otherwise` loads one file under two zones, which c796b1d stores twice.

## Cost
Rows that were stored with a wrong time keep it. Each such line costs one more look-up.

## Still open
A misread line that brings its own `log.record.uid` is stored again, unless c796b1d has noted that 646a48f loaded its file. The stored log with that uid at 9 AM may be this line's 9 PM, misread, or the same message of a program that numbers its logs anew at each start.
The rows are the same in both histories, and one wants the line kept. So it is kept.

62a37f9 left no notes, and those of 646a48f name no file. After either, [a file's opening](../../file-identity.md) is stored again once.

## How it ended
The zone is read. What was left concerned files that loaders older than 9246220c had read, and those are rotated away before an upgrade.
