# N: An unreadable list of ids is passed over because an unrelated segment is

- **State:** fixed
- **Found by:** a reviewer, by reading
- **Test:** `index::tests::lists::a_lost_list_is_waited_for_though_a_segment_elsewhere_is_passed_over`

## How it showed
Both copies of a list gave errors, and so did those of a segment elsewhere in the tree. After 20 s look-ups went on without all the sound segments beneath the list, so their retries would have been stored twice.

## Cause
Any segment that had failed for 20 s was taken to hold up the making of the list.

## Fix
The search for a list's segments notes which ones it waits for, and only those count.
