# XF9: Each line of a stack trace takes an id, and 17 bytes

- **State:** open
- **Test:** none

Found by independent testing of the fix of WD9, which caused it. On `/api/v1/lines`, 24,000 errors with 50 frames each (25 MB) get a final 413, where release 0.4 stored them. Each further line adds 17 bytes to its row, and ids that last as long as it does.

**Cause.** `note_sent_lines` gives each further line an alias without a time, which counts against the parts of a request and is written into `_name`.

**A fix to try.** Name a run of lines by its first and last, since their numbers are consecutive.
