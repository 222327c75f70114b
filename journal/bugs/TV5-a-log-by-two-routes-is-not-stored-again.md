# TV5: A dropped log that came by two routes at two levels is acknowledged and not stored

- **State:** open
- **Test:** none yet. An outside script showed it

Found by independent testing. A log with a uid and a time went to `/v1/logs` as INFO, and then to `/v1/lines` as WARN, with a line's name. A rule dropped INFO. Its resend to `/v1/lines` got a 200, and no row. The 11 other orders of routes hold, and 46e06746 loses all 12.

**The likely cause,** not traced. The receipt of the line's name describes the WARN that was left out, and not the stored row. No fix has been tried.
