# XB7: `p.m.` and two spellings of an offset are ignored

- **State:** fixed
- **Found by:** independent testing after 2d182926
- **Test:** `logparse::tests::zones::the_afternoon_and_an_offset_are_read_however_they_are_spelt`

## How it showed

`08:00:01 p.m.`, `15:00:01 2027 -0500` and `15:00:01 (UTC-05:00)` were stored hours off, and not counted as unread.

## Cause

The parser knew none of them, and took what follows a time for the message.

## Fix

It reads them.

## Cost

Such a line's time changes. So if it was purged under release 0.4, a retry in another batch is sought at the new time, and returns.
