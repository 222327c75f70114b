# N: Replicas that c796b1d took for one file go on lacking lines after the upgrade

- **State:** ended: [rolling upgrades begin at 9246220c](../../feature-level.md#what-was-deleted)
- **Found by:** a reviewer, whose 60 random histories with an upgrade midway all lacked lines
- **Test:** none: the code for those loaders went in afa2340c

## How it showed
Three replicas wrote equal lines, and were loaded by c796b1d and then by 831e09a. Of 40 such histories, 33 lacked lines from before the upgrade, and 7 lacked later ones too.

## Cause
- The earlier lines are c796b1d's own loss, but the newer loader kept it: each replica's lines were looked up under the one set of former uids.
- `worker.1.log` and `worker.2.log` went on as one file. They are told apart while the noted one keeps its text, and that was judged by the length of an opening, which c796b1d's notes exceed.
- The others were in folders without numbers, which is [a known issue](N-ingest-takes-peers-for-copies.md#still-open).

## Fix
Of the replicas' folders in one former note, only the first is looked up, unless the text could not recur. The lines are equal, so it does not matter whose were stored. A distinctive opening counts as having the noted text.
In 80 histories on a real node, no replica with a number in its name or folder lacked a line, from before the upgrade or after.

## Cost
Copies without their times in folders such as `bundle-1` and `bundle-2`, of text that is short or could be a timer's, are stored once more at the upgrade, as a first load would store them. Notes that 831e09a has already taken over stay as they are.

## Review
A second engineer read the tester's corrected script. It demands all 8 lines where the former demanded the last 4, so it is stricter, and 831e09a fails it.
