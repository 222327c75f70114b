# TU8: A large request gets a 413 when it is resent after a rule has dropped its logs

- **State:** fixed
- **Test:** none in the repository, since it takes half a million logs. An outside script shows it
- **Caused by a fix:** TI3

Found by independent testing. On a node of 2 GiB, 540,000 DEBUG logs without a time got a 200. After a rule had dropped them, each resend got a 413 that blames resources and attribute keys. 100,000 logs on 512 MiB hold.

**Cause, by the code.** [TI3](TI3-a-resend-moves-a-shared-receipt.md)'s fix gives each log that is stored again up to three marks. A file lists them twice, which does not fit in the encoder's memory.

**Fix.** The encoder's allowance counts the file's ids with its rows. The outside script failed before and holds now.
