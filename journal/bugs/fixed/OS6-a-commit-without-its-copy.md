# OS6: A 409 lets a commit be acknowledged without its copy

- **State:** same as OS1
- **Test:** `backend::tests::a_409_is_an_outage_unless_it_says_that_the_object_exists`

Found by independent testing. A change of the retention was acknowledged with no copy under `commits/`, so a plain recovery refused the store. The cause and the fix are those of [OS1](OS1-a-409-counts-as-a-write.md).
The script that first showed the bug now holds.
