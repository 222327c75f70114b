# TT3: Syslog that a stop left in the bucket takes minutes to come in

- **State:** fixed
- **Test:** `inputs::syslog::tests::writes_that_were_left_in_the_bucket_do_not_wait_for_each_others_commits`
- **Caused by a fix:** [TK8](../TK8-a-stop-is-not-shown-while-a-write-waits.md)

Found by independent testing. A cluster with 300 senders was stopped, leader first. The 600 objects that it left were stored at three a second, where the manual said "within a minute".

**Cause.** Each object waited for the ack of the one before.

**Fix.** A node stores 16 at once. The manual says how often nodes look for them, and gives no time.

**What remains.** The time still grows with the number of senders, and is minutes for thousands. Queries lack those messages meanwhile, as they do any that a sender still has. A message that states no time gets that of its storing.

The tests were not run without the fix. The script that first showed the bug failed before it, and passes now.
