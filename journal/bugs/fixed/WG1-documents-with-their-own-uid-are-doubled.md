# WG1: Logs with a `log.record.uid` of their own are doubled once ids are lost

- **State:** fixed, for rows that are stored from now on
- **Test:** `accidents::readings`, end to end

Found by independent testing. JSON logs with such a member were sent to `_bulk` with an `_id`, or to `/api/v1/lines`. Once both copies of the ids were lost, an unchanged retry stored all again, and brought purged ones back.

**Cause.** `_name` was left empty for any row that showed a uid, on the belief that the ids follow from it. These rows are named by a hash, and the uid was the program's. A file's line with such a uid had the same fault.

**Fix.** `Identity::named_apart` lists the rows whose uid is not their name, and those get their ids in `_name`. It costs them 32 characters.
