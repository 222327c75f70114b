# TA2: Idle connections of syslog take every descriptor of a node

- **State:** fixed
- **Test:** `inputs::syslog::tests::connections_never_take_over_a_quarter_of_the_files`

Found by independent testing. A node of 8 GiB that could open 4,096 files accepted that many senders, and then answered nothing.

**Cause.** The bound by files was clamped to no less than the bound by memory.

**Fix.** The lesser of the two counts, and the node warns at its start if that is the one by files.

**Cost.** Such a node now takes 1,024 senders, as the manual says, and further ones wait.

The test was written with the fix, and was not seen to fail. The script that first showed the bug holds now.
