# XF6: Once ids are lost, new logs are taken for rows with their time and first line

- **State:** fixed in the forms that were shown, and open in narrower ones
- **Test:** `different_logs_with_one_time_and_first_line_are_stored_once_ids_are_lost`, end to end

Found by independent testing. The fixes of [WD3](fixed/WD3-a-resend-after-a-recovery-doubles-older-pushes.md) and [WG1](fixed/WG1-documents-with-their-own-uid-are-doubled.md) caused it. With both copies of the ids lost, 20 of 20 logs of another host were left out under a plain 200. They had the times and messages of stored ones, but other fields, `_id`s or exceptions. Release 0.4 stored them all.

**Cause.** A stored row was matched by its time and first line alone, and a reused key or a precise time passed for proof of a retry.

**Fix.** A row with hashes is matched by those of all its lines. A row that gives its ids back, from its `_name` or its uid, is never matched by its body, since those tell it from other logs. Under a key, a row is matched by its body only at a time that is finer than a millisecond.

**Cost.** Where ids are lost, a keyed retry with coarser times is doubled if an earlier release stored it and parsed it otherwise.

**What is open,** by a reading of the code. Each case needs an upgraded store, lost ids, and a time finer than a millisecond:

- Any other row is still matched by its first line. Such are those of release 0.3, and older documents and Loki entries under the same key.
- A line or a document that equals a stored row in everything but its request or its `_id` is left out.
