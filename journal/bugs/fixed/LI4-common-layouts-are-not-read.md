# LI4: The times of glog, MariaDB and Apache's error log are not read, and another is used unsaid

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `ingest::reading::tests::the_common_layouts_are_read_rightly`. Such lines are misread by the command of c796b1d, as `ingest-misses-the-time-of-common-layouts` show.

## How it showed
Such lines got the time of an earlier line or of the load, with no warning, so a search of their hour missed them.

## Cause
Four patterns knew four layouts, and nothing counted the lines that fitted none.

## Fix
A time has one of a table of forms, wherever in the header it stands. `reading/tests/layouts.txt` has a line of each common logger and server, which is read plain and in colour. The command says how many lines may state a time that it did not read.

## Cost
A time of day without a date, as in Logback's default, and a date such as `03/04/2027` do not say which day is meant. They are counted, and not read.

## Review
A second engineer ran nginx, HAProxy, Wget, Java and `date`, and found [a host that was taken for the year](N-a-syslog-host-is-taken-for-the-year.md) and [times that were missed](N-times-that-were-read-are-missed.md).
