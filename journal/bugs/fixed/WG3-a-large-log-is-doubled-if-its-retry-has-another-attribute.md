# WG3: A large log with a uid is doubled if its retry has one more attribute

- **State:** fixed, from feature level 4 on
- **Test:** `tests::forwarded::a_large_log_with_a_uid_is_stored_once_however_it_is_cut` in `stratum-inputs`

Found by independent testing. Under `Stratum-Acknowledged`, a log of 1.2 MB was stored twice if the resource of its retry had one more attribute.

**Cause.** The body is cut to the room that the resource leaves, and the id was made from the cut body.

**Fix.** The log also has the id of its whole body, which is that of a try that fits. A body that is a list or a map is hashed as it was encoded, since no tree is built of a large record.

**Cost.** A lasting id for each such log. The request as it came stays in memory beside the cut one until it is decoded. Once ids are lost, two different cuts are not equal rows.
