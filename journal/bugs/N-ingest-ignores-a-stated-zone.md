# N: `stratum ingest` ignores the zone or the half of the day that a line states

- **State:** fixed
- **Test:** `ingest::text_line::tests::a_stated_zone_and_half_of_the_day_are_obeyed`

## How it showed
Lines with `11:00:00+02`, `03:00:00 PST` or `11:00:00 PM` were stored hours off, and so were those with `UTC` under `--zone`.

## Cause
Only `Z` and an offset with minutes were read. Anything else after the time was taken for the message.

## Fix
After a date with its year, `AM` and `PM`, offsets in hours, `GMT+2` and the common names of zones are read. `CST` and `IST` each name several zones, so `--zone` decides, and the command asks for it.

## Cost
A line's time is part of its identity. So a line whose time 646a48f or older misread is stored again, with the right time, if its file is loaded again. docs/cli.md says what to do.

## Review
None yet.
