# TM4: Senders of syslog that stall in long messages lock all others out

- **State:** fixed
- **Test:** `inputs::syslog::tests::connections_that_stall_within_the_longest_messages_hold_up_no_other`
- **Caused by a fix:** [N](N-a-stalled-syslog-message-is-divided.md)

Found by independent testing. On a node of 512 MiB, 800 connections each sent 250 kB without a line break. A sound sender's message was then not stored within 45 s. With 100 it was stored at once. So TA4 is partly back.

**Cause.** Once `remainder_bytes` is used up, a stalled connection keeps its place without any limit in time.

**Fix.** A remainder that finds no room in memory goes into one nameless file in the node's folder, so a stalled connection never needs a place. The file takes one descriptor, and emptying `--cache-dir` does not reach it.

**Turned down.** A limit in time would divide the message or lose it, as TA4's first fix did. To leave the message in the kernel until it is whole would depend on the size of its buffers.

**Cost.** Up to twice `--memory` of the disk, if every connection stalls near 256 KiB. If that disk is full or cannot be written, a stalled connection keeps its place, as before.

The script that first showed the bug holds now. The test was not run without the fix.
