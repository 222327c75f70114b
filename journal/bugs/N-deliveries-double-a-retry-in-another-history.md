# N: `recover --keep-all` doubles records that two histories got in different ways

- **State:** no fix exists
- **Found by:** a tester of the fix of [RC3](RC3-recover-drops-one-of-two-histories.md), which caused it
- **Test:** `accidents::resending::a_flush_of_another_history_gives_way_to_a_stored_id_whatever_the_deliveries`, which was seen to fail with the server of 61503e04. The side that we take: `logs_that_two_histories_got_in_different_cuts_are_all_kept`

## How it showed
Two copies of a store each got one request of 40 logs with milliseconds. A node of 831e09a stored and merged it in one, and a newer node flushed it in the other. They were synced into one place, and `recover --keep-all` kept 80, with exit 3.

## Cause
The flush gave up a row only to one with the same delivery, even where its id was stored. An earlier release keeps no delivery, and a block that comes in another order has another.

## Fix
Beside a stored id, equal content is enough, as it was before there were deliveries (`catalog/keeping.rs`).

## Cost
Such a flush is compared a second time if it has equal rows whose ids are not stored.

## Still open
Where no stored id covers the rows, only their deliveries can show that they are one record. So they are kept twice if the tries were cut differently and have no certain times. A merged file of the other history has no ids, so its rows are also kept twice if they need a delivery and only one try was stored by 831e09a or earlier.
To go by content alone would bring back the loss of RC3: such rows look just like equal lines of two senders. The command exits with 3 and names the file.

## How it ended
The proof holds: one sender's logs in two cuts, and two senders' equal logs, reach the nodes as the same bytes. A row without a delivery has less evidence still. Both are kept, with exit 3.
