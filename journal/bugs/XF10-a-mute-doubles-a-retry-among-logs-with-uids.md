# XF10: A mute still doubles a re-batched retry if some of its logs have uids

- **State:** open
- **Test:** none

Found by independent testing of the fix of WG5. Release 0.4 has it too. A mute spared 4 errors of 100 logs, of which every tenth had a uid. Once it was lifted, a retry with 20 newer logs stored those 4 again.

**Cause,** by reading. `rowless_beyond` stops at an accepted log with a uid or without a time before it has counted it, where `rowless_pairs` had taken that log as the identity.
