# TV5: A dropped log that came by two routes at two levels is acknowledged and not stored

- **State:** fixed
- **Test:** the model `dropped_rows::tests::an_acknowledged_log_is_live_exactly_once_or_purged` in `stratum-dedup`, whose logs now come by both routes

Found by independent testing. A log with a uid and a time went to `/v1/logs` as INFO, and then to `/v1/lines` as WARN, with a line's name. A rule dropped INFO. Its resend to `/v1/lines` got a 200, and no row. The 11 other orders of routes hold, and 46e06746 loses all 12.

**Cause.** The second try was left out for its uid, so nothing told it the level of the row. It stored the line's name with a time and no level, and the third try's own level then stood in.

**Fix.** Such a line is sought among the rows, as a log with a uid and a time always is, if a rule has passed any level there.
The model also found that such a line was doubled once its uid's id had expired, if an earlier try of its block had refused it. It is now sought then too.

The outside script failed before and holds now. The model was not run with this fix taken out.
