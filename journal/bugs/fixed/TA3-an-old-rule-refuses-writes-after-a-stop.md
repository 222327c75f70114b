# TA3: After five minutes off, a floor of an old rule refuses writes for a day

- **State:** fixed
- **Test:** `removal::rules::a_floor_rejects_its_records_and_no_others_while_the_clock_is_in_doubt`

Independent testing stopped a store for 310 s. For the whole grace period, any request with one log below an old floor then got a 503.

**Cause.** After such a gap the clock is in doubt, and every rejection by a rule needed a confirmed time. But a floor rests on no clock.

**Fix.** Only a request that was judged by a time needs one. Without a time, the floors of the rules in force now reject too, where they let in records that would never be seen.

The test fails on 0.2.0. The outside script failed before and holds now.
