# N: A message of syslog under 256 KiB is divided if its sender stalls

- **State:** fixed
- **Test:** `inputs::syslog::tests::connections_that_stall_within_a_message_hold_up_no_other`
- **Caused by a fix:** TA4

Found by a review of changed promises. The manual of 0.2 says that such a message is stored whole.

**Cause.** A stalled connection could give up its place, of 1 MiB, only by storing what it had.

**Fix.** It now exchanges the place for just the bytes of its remainder, out of an eighth of the node's memory. If that is used up it keeps the place, as in 0.2. Nothing is divided.

**Cost.** Remainders can take that eighth. Others wait once it and every place are held by stalled senders: on 256 MiB, at least 384 that are each over 4 KiB into a message.

The test now also demands whole messages. It was not run without the fix.
