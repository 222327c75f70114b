# PG5: A deeply nested retention rule makes the catalog unreadable

- **State:** fixed
- **Test:** `removal::rules::no_rule_is_stored_that_a_node_could_not_read`

Independent testing sent the leader a rule of 22 brackets. No node could start afterwards, and `stratum recover` failed too.

**Cause.** Each bracket is four levels of messages, and the decoder read 100. A change from another node is decoded on its way, but one that is asked of the leader itself never was.

**Fix.** The leader encodes and decodes every change, of any kind, before it queues it. It allows 90 levels, which leaves room for the messages around it, so 0.2.0 can still read whatever is taken.
The decoder now reads 400 levels, so a store that this has happened to opens again. That also covers a query under 64 rules of alternating retentions, whose predicate nests deeper than a peer could read.

A limit on brackets alone was turned down, since it would be a second definition of what can be read.

**Cost.** One more encoding and decoding of each commit's entry, and of its ids if they are not left to its file. That is outside the sequencer.

The test fails on 0.2.0. The outside script failed before and holds now. A store that 0.2.0 had spoilt in this way was seen to start, and to be recovered.
