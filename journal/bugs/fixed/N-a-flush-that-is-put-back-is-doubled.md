# N: A flushed file that is put back after a recovery doubles its records

- **State:** fixed
- **Found by:** the random histories of copies, in 4 of 200 on b6755203
- **Test:** `accidents::resending::a_flush_that_is_put_back_beside_its_merged_file_doubles_nothing`. It was seen to fail with the server of 831e09a.

## How it showed
A copy lacked a flushed file, and had the merged file with its rows. It was recovered, the flush was put back, and `recover --keep-all` kept both, with exit 3.

## Cause
A flush of another history gave up a row only if an equal one was live and its id was stored. The first recovery had forgotten that id, or had never had it.

## Fix
Rows now keep [how they were delivered](../RC3-recover-drops-one-of-two-histories.md#fix), so an equal row is evidence by itself. A log in a block with an identity gives way if all of that block does, or a piece with certain times (`FileIds::same_records`).

## Limits
A flush that 831e09a or an earlier release wrote has no deliveries, and still needs its ids.

## Review
A second engineer lost half the files of six stores, merged or not, sent everything again and put the files back. No record was missing or doubled. 831e09a doubled some in four of them.
