# IN15: The later pieces of a long message of syslog lose its service and its time

- **State:** fixed
- **Test:** `inputs::tests::syslog::each_piece_of_a_long_message_has_what_its_header_says`

Found by independent testing. Of 650 KB, two of three pieces went to the service `syslog`.

**Cause.** Each piece was read as a message.

**Fix.** A later piece carries the first 4 KiB of its message, and takes its service, host, level and time from those. White space at a cut is no longer trimmed either.

The test failed before the fix and passes after it. So does the script that first showed the bug.
