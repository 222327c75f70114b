# TM4: Senders of syslog that stall in long messages lock all others out

- **State:** open
- **Test:** none yet
- **Caused by a fix:** [N](N-a-stalled-syslog-message-is-divided.md)

Found by independent testing. On a node of 512 MiB, 800 connections each sent 250 kB without a line break. A sound sender's message was then not stored within 45 s. With 100 it was stored at once. So TA4 is partly back.

**Cause.** Once `remainder_bytes` is used up, a stalled connection keeps its place without any limit in time.

No fix has been tried.
