# KN108: A bulk document that is left out has a successful item

- **State:** fixed
- **Test:** `removal::bulk::one_that_equals_a_purged_one_fails_in_every_try` and `so_does_one_that_a_rule_may_have_dropped`. Both failed first

A document that equals a purged one, or that a rule may have dropped, is [left out and should be counted](../../one-rule-for-retries.md). Its item was a 201 all the same. Only a `Warning` header counted it, which shippers do not act on.
The items were made while the request was decoded, and an ack had only counts.

**Fix.** An ack says which rows it rejects, and their items get a 400 with the reason, as an expired document's does. The header is gone.
A 409 was the other choice. Shippers take that for a harmless duplicate and mostly say nothing, which is what was wrong. Fluent Bit resends a batch while `errors` is true, so that stays false for it.

The hard case is an unchanged retry. It is known by its request's id, whose receipt has only the number of rows that the first reply counted. Storing their places would have changed the format of receipts. Instead such a retry reads the tombstones of its times again.
So it also fails the documents of that request that were purged between the two tries, which is true of them.

**Cost, computed.** Such a retry reads tombstones, where it read none. An item takes 12 bytes instead of 3, and every reply reserves room for failed items: at most 1.9 MB instead of 0.5.

The reply was not run against real shippers. It has the status and the form of other rejected items.
