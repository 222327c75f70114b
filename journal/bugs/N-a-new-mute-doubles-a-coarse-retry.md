# A mute or a rule that begins between two tries doubles the logs that it spares

- **State:** open
- **Test:** `known_issue_a_coarse_piece_is_stored_again_if_a_new_rule_rejects_most_of_it` in `stratum-dedup`

Found by the model of retries, once its excuse for [WG5](fixed/WG5-a-retry-under-a-mute-doubles-the-spared-logs.md) was removed. A block without uids, nanoseconds or `service.instance.id` is stored whole. A mute begins, and a re-batched retry has most of its logs rejected. If the others and their next neighbours show under 16 times, they are stored again. The model also leaves out blocks that repeat a log and have had any rejected.

**Cause.** The first try rejected nothing, so it wrote no rowless pairs. Its ordinary pairs expire with the window, and a rejected log has no row by which its stored equal could be sought.

**What could be done.** Asking about the ordinary pairs of rejected logs would cure it within the window only, and the window must change no outcome. Building rows for rejected logs, only to seek them, would cure it until a rule drops the stored ones. It would also make a muted flood cost what the mute is there to spare.
