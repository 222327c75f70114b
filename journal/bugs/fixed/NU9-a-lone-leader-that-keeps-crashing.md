# NU9: A lone leader that keeps crashing raises no alert

- **State:** fixed
- **Test:** `operation::alerts::a_lone_leader_that_keeps_crashing_raises_an_alert`

Found by independent testing. Each process had led once before its first scrape, so its counter of terms never moved. `StratumLeaderChanging` now also counts changes of the new `stratum_start_time_seconds` on nodes that have led.

The test passes. It was not seen to fail without the fix. The script that first showed the bug is broken on 040acfe7, and now holds.
