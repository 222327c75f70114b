# TA4: Senders of syslog that fall silent within a message lock all others out

- **State:** fixed
- **Test:** `inputs::syslog::tests::connections_that_stall_within_a_message_hold_up_no_other`

Found by independent testing. On a node of 256 MiB, 256 connections each sent part of a message. Nobody else's syslog was stored.

**Cause.** A connection kept its place, which stands for 1 MiB, for as long as it had one byte that was not stored.

**Fix.** A remainder of up to 4 KiB is copied out, and needs no place. A longer one is stored as a marked piece once it has stalled for 5 s while no place is free. What follows is a later piece of that message.

**Turned down.** To store every remainder after some silence would divide the messages of any slow link. To close the connection would lose the rest.

The test was written with the fix, and was not seen to fail. The script that first showed the bug holds now, also with senders that end in no NUL.

That fix divided messages, and [was replaced](N-a-stalled-syslog-message-is-divided.md).
