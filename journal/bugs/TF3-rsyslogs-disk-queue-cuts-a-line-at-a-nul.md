# TF3: rsyslog's new settings cut a line at a NUL

- **State:** open
- **Test:** none
- **Caused by a fix:** IN1

## How it showed
Independent testing found it. `user=bob\0 inner` was stored as `user=bob`, unmarked, and the first line after a hole of NULs with an empty body. The old settings kept both. And 20,000 short lines took 13 to 15 s, against about 2 s, on a busy machine.

## Cause
Probably the disk queue, which holds a message as a C string, before the template is applied.

## What is left to try
Make the JSON before the queue, with `set $.document = exec_template("document");` and a template of `%$.document%`. That kept the lines in one trial, at 23 s, but has not been through the tests of outages. Undoing IN1 would lose every line after an outage, which is worse.
