# XB6: A node's stop stores half a syslog line as a whole one

- **State:** fixed
- **Found by:** independent testing after 2d182926
- **Test:** `syslog::frames::tests::what_is_left_of_a_sender_that_was_cut_off_is_marked`

## How it showed

SIGTERM cut a sender off within `refund amount=1250000000`, and a log with `amount=125` was stored without a mark.

## Cause

Only a counted message could be marked, since the framing was not told who had ended the connection.

## Fix

What is left at a reset, or at an end during the node's stop, is marked `syslog.truncated` and has no fields.

## Cost

A whole last message without a line break is marked too in those cases. After the sender's own close it cannot be told from half of one, and counts as whole.
