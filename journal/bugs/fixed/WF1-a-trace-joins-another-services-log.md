# WF1: One service's stack trace is stored in another's log

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `logparse::tests::crashes::each_log_has_its_own_lines_service_time_and_level_whatever_lies_around_it`, `long_lines::the_parts_of_two_services_lines_are_not_joined`

## How it showed

In a shipper's archive with `log`, `stream` and `service`, billing's exception was stored within an INFO log of `search`, where a key that was limited to `search` read it.

## Cause

The joiner compared only the streams of two lines, and kept only the later one's text. The joining of Docker's cut lines had the same mistake.

## Fix

A line joins only a log of its own writer, which is its stream and all that its wrapper says but for times and offsets. See [one open log for each writer](../../one-open-log-for-each-writer.md).

## Cost

A wrapper that gives each line an id of its own has no traces joined. Rows that were stored stay as they are, so purge any that a limited key must not read.
