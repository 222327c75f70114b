# XA6: A leader that wakes from a pause reports ids as lost

- **State:** open
- **Test:** none

Found by independent testing. Under load, the leader of two nodes was paused for 8 s, five times. On waking it logged that stored ids are lost or damaged, 1,407 times in one run and 37 in another, though the bucket was sound. In a third such run all requests were counted, and each was stored once.

**The likely cause, read from the code.** The new leader merges those segments and deletes them. The woken one goes on with its look-ups, and `Reader::try_to_read` takes a missing segment for lost if its own manifest lists it. That manifest is stale, and nothing confirms the lease first.

**What might fix it,** untried: confirm the registrar's grant before a missing segment counts as lost. Whether such an answer can reach an ingester has not been traced.
