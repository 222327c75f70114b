# Times that c796b1d read are missed, and some zones are ignored

- **State:** fixed
- **Found by:** a tester of the fix of LI3 and LI4
- **Test:** `ingest::reading::tests::a_stated_time_needs_no_majority`. The command misread such lines before the fix, against a real node.

## How it showed
A line after a byte order mark got the time of its arrival, and so did those of Wget, Foreman and PM2, and `level=info ts=…` among other lines with levels. An access log's numbered user hid its time. `+0200` was ignored if most lines had no offset, and so was the zone that `date` prints in Brazil or in `en_GB`.

## Cause
The header's list of fields lacked those beginnings. Any offset that stood apart was thought to be perhaps a number, and `date`'s time was read as syslog's, which has no zone.

## Fix
Those beginnings and forms are read, and are in the table of layouts. No number begins with 0, so such an offset always counts.

A later comparison found three more. A time may follow any punctuation, as in `'2027-01-01 04:00:00'`. A dash for an empty field makes no other layout (`an_empty_field_before_the_time_makes_no_other_layout`).
And `ERROR <date>` counts among more lines without times, if it is recent, fine, or one of several in order (`a_time_after_a_level_counts_among_more_lines_that_have_none`).

## Cost
Lines that begin with whole Unix seconds, or with a number before their time, still need to be most of their file. Otherwise they are counted as unread.
