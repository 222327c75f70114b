# WT17: The test of a slow bucket lost its deadline

- **State:** fixed
- **Test:** `simulation::sickness::a_bucket_that_is_very_slow_is_not_taken_for_a_silent_one`

A review found that its 12 s grow while the senders draw nothing but retries, and proposed to send a new record and keep the 12 s.

The test already demanded that by accident: each flush has nine round trips, which were at most 11.7 s. It now says so, and no flush may take over 12 s whatever the round trip. The workload is unchanged.
