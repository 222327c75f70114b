# N: An upload to a linked `data/` is refused for want of room on another disk

- **State:** fixed
- **Found by:** a tester of the fix of WR9, on real processes
- **Test:** `an_upload_needs_room_only_on_the_disk_that_it_goes_to`. Seen to fail with the fix switched off. The case that showed the bug got a 503 without the fix, and a 200 with it.

## How it showed
A store lay on a disk of 8 MiB, and its `data/` was a link to a large one. An export of 10 MB got a 503 that called the disk full. c796b1d stored it.

## Cause
The reserve was checked on the disk of the store's own directory, wherever the object went.

## Fix
It is checked on the disk of the object's top directory.

## Cost
None.
