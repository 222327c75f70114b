# TH1: A cut retry of logs that 0.2 stored brings purged ones back

- **State:** fixed, but for its cost
- **Test:** `decide::tests::by_rows::a_purged_log_stays_purged_among_new_neighbours` in `stratum-dedup`, and `tests::purges::a_purged_log_that_had_no_identity_does_not_return` in `stratum-ingest`
- **Caused by a fix:** the fix for late retries

## How it showed
Independent testing found it. Release 0.2 stores blocks of 100 logs without a uid, and deletes their ids as they expire. Ten of each are purged, before or after the upgrade. Each block is then sent again in two halves. 35 of 60 purged records came back, and 315 others were doubled. It takes times in milliseconds, times out of order, or a piece with a line twice. It broke 2 of 2 runs. A store that stays on 040acfe7 holds, as does one that was always on the fixes.

**It breaks V73, which 040acfe7 kept.**

## Cause
In `selection/by_rows.rs`, a doubtful match is now `Kept` unless ids are lost. That was chosen so that no distinct log is dropped, but it also passes over a tombstone that was found. `purged_records` covers only named records.

The class is wider. A tombstone only stood in for a stored row, so whatever doubled a row also undid a purge. On every release, purged logs returned in a piece too small to have an identity: one log, or under 16 with times in milliseconds.

## Fix
Tombstones have a rule of their own, in `dedup/src/purged_logs.rs`: a log that equals one is left out, and counted in the reply, unless its neighbours show that it is new. It asks nothing about which ids exist.
The leader's heartbeat tells the newest time of any purged log, so that an ingester knows which small blocks to seek among tombstones. The neighbours of such a log are still doubled.

The property test crosses purges, expiry, the ids that 0.2 dropped, lost ids, keys and cuts. The first case was run again on real nodes across an upgrade: 60 of 60 purged logs returned before the fix, and none after it.

**Turned down.** To claim every equal log would also refuse one that lies between new neighbours, which ids show to be new.

## Cost
A block without an identity, or of one log, costs a call to the leader if it is older than the last purge of logs. A [new log that equals a purged one](N-a-new-log-equals-a-purged-row-where-ids-are-lost.md) is refused in such a block.

## Limits
- Another node hears of a purge within half a second. Under a leader of 0.2 it does not, and small pieces return as they did.
- The inputs that cannot tell a sender of a rejection still leave out only what is certain.
- A piece that shares one log with what was stored, and has an identity by its new logs, returns that log.

**Outcome.** [One rule for retries](../one-rule-for-retries.md) ended the limits above. Every record that equals a tombstone is left out, on every input and among any neighbours. The cost has grown: every log without a uid from before the newest purged one costs its batch a call to the leader. `known_issue_a_purge_makes_older_logs_of_any_time_be_sought` in `stratum-ingest` shows that.
