# OS2: A 409 at a takeover leaves a hole in the catalog's log

- **State:** same as OS1
- **Test:** `backend::tests::a_409_is_an_outage_unless_it_says_that_the_object_exists`

Found by independent testing. A new leader's first conditional PUT under `catalog/wal/` got 409 `ConditionalRequestConflict` four times. SlateDB took the name for used, moved to the next, and left a hole, after which no node could lead. The cause and the fix are those of [OS1](OS1-a-409-counts-as-a-write.md).
The script that first showed the bug now holds.
