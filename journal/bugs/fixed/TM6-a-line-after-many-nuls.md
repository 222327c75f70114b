# TM6: rsyslog loses the line after a large hole of NULs

- **State:** fixed
- **Test:** `shippers::rsyslog_loses_no_line_after_a_large_hole`

Independent testing lost the line after 250 kB of NULs, and not after 100 kB. It is what was left of TF3.

**Cause.** Each NUL is six bytes of JSON. The bulk API measured a document as it was sent, so 256 KiB of them passed 1 MiB, and rsyslog ignores an item's 400.

**Fix.** An escape counts as the bytes that it stands for. That holds for every shipper and every control character.

**Turned down.** A lower `maxMessageSize` would divide lines that now stay whole.

**Cost.** One more pass over a document of over 1 MiB.

The test fails with the former server. The script that first showed the bug holds now.
