# TP6: After reads of the keys have hung, a repair goes unseen for minutes

- **State:** fixed
- **Test:** `reload::tests::reads_that_have_hung_do_not_put_off_the_next`
- **Caused by a fix:** that of TL5

Found by independent testing. After a hang of 320 s, every key got a 503 for 293 s more, though a sound file was in place.

**Cause.** A read that hangs leaves its thread behind, so TL5's fix doubled the timeout each time. Nothing looked at the path while the one read waited.

**Fix.** A new read begins every 10 s, until 360 threads hang at once. Only then does it wait five minutes.

**Cost.** A mount that hangs for an hour holds 360 threads, where it held 16. After that hour a repair can still take five minutes to be seen: every look at a dead mount costs a thread.

The test was not run against the old code, whose function took no timeout.
