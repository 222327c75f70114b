# N: Logs without a uid are doubled if a retry reorders or thins them

- **State:** open
- **Test:** `known_issue_a_retry_whose_logs_are_reordered_or_thinned_is_doubled`

## How it showed
A block of 40 logs with nanosecond times is stored. It comes again in reverse, and again with every other log left out. Both are stored, and get a plain 200.

## Cause
A log without a uid has no id of its own. Its block has one, and so has each ordered pair of neighbours, and such a retry shares neither.
[The guarantees](../../docs/guarantees.md) promise only whole blocks and logs *in a row*, so none of their rules is broken, but a retry is stored twice.
The proof for [small pieces](N-small-cut-piece-is-doubled.md) does not excuse it: 40 such times that equal stored ones are no chance.

An exporter's retry keeps its bytes, and a Collector's batching keeps the order. It takes a stage between the tries that sorts, samples or filters, and does so differently the second time.

## Fix
None was built. Two designs were weighed:

- Asking also for each pair in reverse doubles the ids that every write looks up, and cures only an exact reversal.
- An id for each log, with the rule of identity applied to the set that matches, cures the class. Stored blocks have only ids of pairs, so both kinds would be worked out and looked up
  for a whole retention, and recovery would need the same rule. It also takes scattered matches for a retry where only a run is now. Two replicas that share some lines and their times would then have records left out,
  and a double does less harm than a loss.

## Cost
None.

## Still open
Logs without a `log.record.uid` are stored twice if they are sent again with other neighbours in their block, as when something reorders or samples them between the tries. Give each log a uid before that stage.

## Review
A second engineer read the test and saw it fail as expected.
