# TU8: A large request gets a 413 when it is resent after a rule has dropped its logs

- **State:** open
- **Test:** none. It takes half a million logs, and there was no time to make it smaller
- **Caused by a fix:** TI3

Found by independent testing. On a node of 2 GiB, 540,000 DEBUG logs without a time got a 200. After a rule had dropped them, each resend got a 413 that blames resources and attribute keys. 100,000 logs on 512 MiB hold.

**Cause, by the code.** [TI3](TI3-a-resend-moves-a-shared-receipt.md)'s fix gives each log that is stored again up to three marks. A file lists them twice, which does not fit in the encoder's memory.

**Not tried.** Marks could be counted in a request's memory before it is encoded. The fix stays, since what it cured was a loss and this sender is told.
