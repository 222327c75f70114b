# A syslog host such as `2001:db8::7` is taken for the year

- **State:** fixed
- **Found by:** a tester of the fix of LI4
- **Test:** `ingest::reading::tests::the_common_layouts_are_read_rightly`. The command misread such lines before the fix, against a real node.

## How it showed
All lines from `2001:db8::7`, `2019fa9c11b2` or `2016-dc01` were refused as too old. c796b1d stored them.

## Cause
The new form `Jan 1 04:00:00 2027` took the first four digits of the next word.

## Fix
A year that ends a time must end its word too (`reading::stamp`).
