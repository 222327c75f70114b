# TF3: rsyslog's new settings cut a line at a NUL

- **State:** fixed
- **Test:** `shippers::rsyslog_loses_no_text_after_a_nul`
- **Caused by a fix:** IN1

## How it showed
Independent testing found it. `user=bob\0 inner` was stored as `user=bob`, unmarked, and the first line after a hole of NULs with an empty body. The old settings kept both. And 20,000 short lines took 13 to 15 s, against about 2 s, on a busy machine.

## Cause
The disk queue holds a message as a C string, and the template was applied after it.

## Fix
The JSON is made before the queue, where a NUL becomes an escape. The tests of outages pass with that.

## Cost
The queue holds each line twice. One earlier trial took 23 s for 20,000 short lines.

## Checks
The real rsyslog cut the test's lines with the former settings, and keeps them with these.
