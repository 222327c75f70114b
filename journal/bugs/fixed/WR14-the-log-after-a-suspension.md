# WR14: After a suspension the catalog's log is not collected

- **State:** fixed
- **Found by:** a tester of c796b1d, on real processes
- **Test:** `it_catches_up_with_a_time_that_both_other_clocks_have_reached`. It tests the clock alone. The case that showed the bug fails on c796b1d.

## How it showed
A node on a folder slept for 16 hours. The files of its later commits stayed under `catalog/wal/`.

## Cause
SlateDB's clock was read once and carried on by the monotonic one, so every new file seemed to lie in the future.

## Fix
At each write it moves on to the earlier of the machine's time and the bucket's last date.

## Cost
None.
