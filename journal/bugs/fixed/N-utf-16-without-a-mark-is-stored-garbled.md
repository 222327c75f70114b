# N: Lines in UTF-16 without a byte order mark are stored garbled

- **State:** fixed
- **Test:** `inputs::tests::lines_in_utf_16_are_refused`

Found by independent testing. `/api/v1/lines` knew UTF-16 only by its mark, and answered 200 without one.

**Fix.** A body of which every other one of the first six bytes is zero gets the same 400, which names the cause.

The test's new cases were written with the fix, and were not seen to fail.
