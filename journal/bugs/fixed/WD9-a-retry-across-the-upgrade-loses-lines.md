# WD9: A retry across `stratum upgrade` loses or doubles the lines beside rejected ones

- **State:** fixed
- **Test:** `accidents::readings::a_retry_stores_just_the_lines_of_a_stack_trace_that_release_0_3_rejected`, end to end, and `decide::tests::joined_lines` in `stratum-dedup`

Found by independent testing. At level 2 a rule rejected half of the first lines of a keyed request to `/api/v1/lines`, and took their frames. After the rule's removal and the upgrade, the retry got a clean 200, and those lines were never stored. If the rule had rejected the frames, all first lines were doubled.

**Cause.** A joined log was named by its last line alone, so that line decided for all.

**Fix.** The log is still one record, but has the id of each of its lines, and the request's id is made of them all. If only some are stored, the row gets only the others. [Compared as sent](../../compared-as-sent.md) says how a try of release 0.4 is recognised. It needs no level, since a node of 0.4 finds the id of each last line.

**Cost.** About 38 bytes of ids and 32 characters of `_name` for each line of a stack trace, as for files. Those lines count towards a request's 1.1 million ids. If masking has changed the line feeds of a partly stored log, it is stored whole.
