# TM6: rsyslog loses the line after a large hole of NULs

- **State:** open
- **Test:** none

Independent testing lost the line after 250 kB of NULs, and not after 100 kB. It is what is left of TF3. Probably each NUL becomes six bytes of JSON, so that the document passes 1 MiB. No fix was tried.
