# XG7: A JSON array's element of over 256 KiB loses its service

- **State:** open
- **Test:** none

Independent testing posted an array with an element of 300 kB that named its service. It was stored under the request's service, with no level. Release 0.4 does the same, and the fix of XB5 covers only whole lines.

**No fix has been tried,** and the cause has not been traced.
