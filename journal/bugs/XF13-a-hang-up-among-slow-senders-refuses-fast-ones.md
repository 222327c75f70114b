# XF13: One hang-up among slow senders has fast ones refused

- **State:** open
- **Test:** none

Found by independent testing of the fix of WL3, which caused it. While 200 senders of a tenant each took 15 s for 100 kB, one more hung up. A fast sender of that tenant then had 60 of 63 requests refused, retryably, though the link was empty.

**Cause.** Any body that is dropped after 2 s among over 64 begins the limit, and each refusal prolongs it. The node takes 64 KiB a second for a full link.

**A fix to try.** A probe that arrives quickly shows that the link is not full, and should end the limit. The fix was kept, since the old bug stopped all ingest for good.
