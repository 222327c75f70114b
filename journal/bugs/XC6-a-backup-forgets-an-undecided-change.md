# XC6: A backup forgets a last change that a leader would complete

- **State:** open
- **Test:** none

Found by independent testing. `stratum mask --cards` was confirmed, the node was killed, and `catalog/` and `watermark/` were both put back from just before that. A backup then lacked the masking, and so did the store that was restored from it. Had a node led first, it would have completed the change.

**Cause.** `Undecided::find` in `catalog/src/backup/undecided.rs` skips every operation but a commit.

**A fix to try.** Apply the last copy's operations with the leader's own `Transaction`.
