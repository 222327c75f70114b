# TN4: A node with several registrars refuses one large request for ever

- **State:** fixed
- **Test:** `registrar::room::tests::the_parts_of_one_question_do_not_keep_each_other_out`

Found by independent testing. On two nodes of 2 GiB with `--id-shards 3 --spread-ids-above 0`, 900,000 logs with a uid and no time got a 503 at every try, as did a small request right after. Release 0.2 has it too.

**Cause.** A question goes to every shard at once, and needs all their answers. The registrars of a node share one `IdRoom`, in which each large call must leave as much free as it takes. So the parts of one request kept each other out.

**Fix.** The calls of one question share one admission. The first takes the room for all the shards of its node. A call that is repeated needs room of its own.
To ask the shards in turn would not do, since a granted claim keeps its room until the commit is decided.

The outside script failed before and holds now. The test is of the new function, so it could not be run against the old code.
