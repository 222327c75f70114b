# XF12: A large log whose body is a map is doubled if only one try is cut

- **State:** open
- **Test:** none

Found by independent testing of the fix of WG3. Release 0.4 has it too. It takes a forwarded log with a uid and a body of nearly 1 MiB, whose retry has a larger resource.

**Cause.** `whole_body` leaves a map or a list encoded, so its hash is not that of the decoded body of an uncut try.
