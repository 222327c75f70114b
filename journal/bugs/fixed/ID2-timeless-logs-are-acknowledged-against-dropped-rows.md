# ID2: Logs without a time are acknowledged against rows that a rule dropped

- **State:** fixed
- **Test:** `removal::rules::a_log_without_a_time_is_stored_again_once_a_rule_has_dropped_it`

Independent testing resent logs that state no time after a rule had dropped them. They got a plain 200, and none was stored.

**Cause.** Ids last for the longest retention. Retries of what a rule has dropped were meant to be refused as too old, but a log that is stamped on arrival never is.

**Fix.** Receipts tell by when each such row was stored. If a rule hides that time for the row's service and level, the ingester asks the leader for the floors. A row below one is kept, and every receipt over it is revised, so only one of two such tries commits.
A row that is hidden but not yet dropped is still a retry, since undoing the rule brings it back.

To forget the id at the registrar was turned down: an id tells neither service nor level, and one request can have dropped and living rows.

**Cost.** In a store with rules, a batch that has retries takes one more pass over its rows.

**Limit.** A row without an id of its own is judged by the newest row of its request, as it is for the store's own retention.

The test fails on 0.2.0. The outside script failed before and holds now.
