# XB5: A long line of JSON is stored under another service

- **State:** fixed
- **Found by:** independent testing after 2d182926
- **Test:** `logparse::tests::long_lines::each_piece_of_a_long_object_has_its_service_and_its_host`

## How it showed

A line of 300 kB that named `billing` was stored under the file's service, where another key read it.

## Cause

Three places fell back to plain text, and each dropped all that the line had said: an unfinished object, a record that its fields make too large, and a message over 256 KiB.

## Fix

All three keep the service, the host and the trace. The pieces of a long object wait for its end, since a logger that sorts its keys writes `service` after `msg`.

## Cost

Up to 4 MiB of one line are held and parsed at once. A service that is named only later than that is not found.
