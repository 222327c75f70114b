# OS3: A 409 to the PUT of the log's key stops the store at a later crash

- **State:** same as OS1
- **Test:** `backend::tests::a_409_is_an_outage_unless_it_says_that_the_object_exists`

Found by independent testing. The leader went on with a key under `log-keys/` that had not been written. After a crash its successor could not decrypt the last commit's file. The cause and the fix are those of [OS1](OS1-a-409-counts-as-a-write.md).
The script that first showed the bug now holds.
