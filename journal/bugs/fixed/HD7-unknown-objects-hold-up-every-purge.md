# HD7: 100,000 unknown objects hold up every purge

- **State:** fixed
- **Test:** `leader::collector::tests::unknown_objects_that_wait_leave_room_for_those_that_a_purge_needs_gone`, in `catalog`. It was written with the fix, and tests the list and not a whole sweep

## How it showed
A review of the design load found it by reading. A merge that dies leaves its outputs unknown, and [the end of an hour](KN131-a-dense-hour-is-cut-into-tiny-files.md) made up to 900 in one merge. It was not shown on a server.

## Cause
A sweep keeps at most 100,000 unknown objects, and a purge is erased only by a sweep that has seen them all. Those of other tenants, and newer ones, wait out the grace period and so kept the list full.

## Fix
Objects that may have purged rows have a list of their own, of the same size. They get no grace, so each sweep empties it.

## Cost
`cluster/unknown.json` can reach 20 MB for one sweep, where it reached 10.
