# XC3: After five minutes of downtime, a rule swallows acknowledged records

- **State:** fixed
- **Test:** `accidents::clock::after_a_day_off_a_rule_rejects_what_it_would_hide`, `a_log_that_a_rule_hides_only_by_a_disputed_clock_is_refused`

Found by independent testing. For a grace period after the store had been off for five minutes, a log that was too old for its rule got a plain 200. No query found it, and it was then dropped.

**Cause.** While any clock was in doubt, ingesters judged by no rule at all, and the leader went on hiding and dropping by them. Unknown had been taken for "nothing is too old".

**Fix.** Rules go by the same two times as the store's own retention. A record that is too old by both is rejected, and one that is too old only by the later gets a 503. The optional time is gone from `Clock`, so no state is left in which rules are not asked.
