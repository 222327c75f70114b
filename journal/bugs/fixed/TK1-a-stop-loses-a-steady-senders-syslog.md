# TK1: A clean stop loses many of a steady syslog sender's messages

- **State:** fixed
- **Test:** `inputs::syslog::tests::a_steady_sender_loses_only_its_last_write_to_a_stop`

Found by independent testing. A sender with a message every 5 ms lost 30 to 100, where the manual allows one.

**Cause.** A stopping connection ended only at a pause of 20 ms, or with the process. And a delayed ack can look like such a pause, while the sender's kernel holds messages back.

**Fix.** It ends after 500 ms of silence. After 3 s it is shut down in both directions, just after a read that has caught up, or else after 6 s. The kernel resets the sender at its next write, and what it had accepted is still read and stored.

**Wrong guess.** To cut it off at any moment still lost 40 ms of messages. Unread bytes delay the ack, and Nagle's algorithm then holds the next ones back.

**Cost.** A sender that is held up by a backlog has 6 s, not 12, to empty its own kernel's buffer.

The script that showed it holds now. The test was not run without the fix.
