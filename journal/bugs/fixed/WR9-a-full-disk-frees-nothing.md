# WR9: A full disk never gets its expired space back

- **State:** fixed
- **Found by:** a tester of c796b1d, on real processes
- **Test:** `an_upload_may_not_take_the_last_bytes_of_a_disk`. It tests the rule alone, since a disk of its own needs root. The case that showed the bug fails on c796b1d.

## How it showed
A disk of 40 MiB filled. Some room was made and the retention shortened, as the runbook said. Clients used the room up, and the expired files were never deleted.

## Cause
Only writes of the ledger, the ids and a checkpoint expire and delete a file, and uploads could take the last byte.

## Fix
On a folder, data files and derived objects leave a twentieth of the disk free, up to 256 MiB.

## Cost
Writes are refused that much sooner. Each upload to a folder makes one `statvfs` call.

## Limits
A bucket does not tell how much of its quota is left, so there the runbook says to stop the clients.

## Review
A second engineer filled a disk nine times under three loaded nodes. No query failed, and counts were exact. With a linked `data/` the reserve was [sought on the wrong disk](N-room-is-sought-on-the-wrong-disk.md).
