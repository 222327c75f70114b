# N: A recovery believes a wrong clock at once

- **State:** fixed
- **Found by:** a tester of 08b98cda
- **Test:** `accidents::clock::a_store_that_is_recovered_under_a_wrong_clock_loses_nothing`. It was seen to fail with the server of 08b98cda.

## How it showed
A folder was recovered while its machine's clock was 45 days ahead, or 2 behind. Logs with true times were then left out of a 200, and with the clock ahead a query found none of the stored ones.

## Cause
The new catalog's clock began at the bucket's time, as a new store's does.

## Fix
Each commit's copy holds the time that the store had reached. If the bucket's is over five minutes from that, the new catalog begins there, as a store that was off goes on. So the new time must hold for the grace.
If `commits/` is lost, or only 831e09a or an earlier release has written there, nothing tells the store's time, and it is as a new store is.

## Cost
A copy has about 10 more bytes. After a restore, what came of age since the backup expires only after the grace.

## Review
A second engineer tried seven histories of a folder's clock, from 400 days behind to 45 ahead. After each, a recovered store took, stamped and showed logs just as one that had only been stopped.
