# XB10: rsyslog drops its lines while its key is refused

- **State:** fixed
- **Found by:** independent testing after 2d182926
- **Test:** `shippers::rsyslog_keeps_its_lines_while_its_key_is_refused`

## How it showed

Of 100 lines that were written while rsyslog's key had expired, none was stored after the key was extended.

## Cause

rsyslog gives lines up after any whole reply, and only the refusals that a retry could cure were broken off.

## Fix

The 401 for a key is broken off too. One for a request without a key stays whole, since that may be curl asking how to authenticate. So does a 403, which may be for one batch's service and would then hold up all later lines.

## Cost

With a wrong key rsyslog's queue grows until the key is mended. It still drops lines under a key that may not write them.
