# TI1: Under a rule, a retry with another level is judged by the wrong rule

- **State:** fixed
- **Test:** `removal::rules::a_retry_with_another_level_is_judged_by_its_stored_row`
- **Caused by a fix:** ID2, for the double

Found by independent testing, under the rule `level:debug=20s`. Logs with uids that were stored as INFO and resent as DEBUG were doubled. Those stored as DEBUG, dropped, and resent as INFO were acknowledged and not stored, on 0.2 too.

**Cause.** Whether a stored row had been dropped was worked out from the retry's level, which a name does not cover.

**Fix.** If a record's name is stored, and a floor of its service has passed its time at any level, its row is sought (`ingest/src/dropped_rows.rs`). A row below a floor does not count, though its file may still have it. A tombstone does.
The record is stored again just if none is found. The script that showed the bug broke before, and holds now.

**Cost.** Such a retry reads rows, and the other requests of its batch wait for that.

**Limits.** A line of a file or a document may be stored under another service or body, so a missing row proves nothing, and its own level still decides.
The id of a log with a stated time has no receipt to revise. So two such resends that race on two nodes can both store it.
