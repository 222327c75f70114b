# TH1: A cut retry of logs that 0.2 stored brings purged ones back

- **State:** open
- **Test:** none
- **Caused by a fix:** the fix for late retries

## How it showed
Independent testing found it. Release 0.2 stores blocks of 100 logs without a uid, and deletes their ids as they expire. Ten of each are purged, before or after the upgrade. Each block is then sent again in two halves. 35 of 60 purged records came back, and 315 others were doubled. It takes times in milliseconds, times out of order, or a piece with a line twice. It broke 2 of 2 runs. A store that stays on 040acfe7 holds, as does one that was always on the fixes.

**It breaks V73, which 040acfe7 kept.**

## Cause
In `selection/by_rows.rs`, a doubtful match is now `Kept` unless ids are lost. That was chosen so that no distinct log is dropped, but it also passes over a tombstone that was found. `purged_records` covers only named records.

## What is left to try
In `purged_records`, also claim as `Fate::Equal` each row of a block that equals a purged one and does not name itself. Such rows are compared only where 0.2 dropped the ids or they are lost, and the sender is told. The neighbours would still double, as the docs say.

It was found too late for a full run of CI on a cure. The fix that caused it was kept, since it ends losses of distinct logs that need no upgrade, purge or cut retry.
