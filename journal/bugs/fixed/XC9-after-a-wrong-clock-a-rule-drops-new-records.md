# XC9: After a wrong clock is corrected, a rule drops every new record

- **State:** fixed
- **Test:** `accidents::clock::after_two_wrong_clocks_a_rule_hides_no_new_log`

Found by independent testing. The leader's and the bucket's clocks were ten days ahead for two grace periods, and were corrected. With any rule in force, each later log got a 200 and was in no answer. Once the rule was removed, they were all rejected, until real time caught up.

**Cause.** There were two. A floor rose to the wrong clock's cutoff, which lay in the future. And the rules in force hide by a time that never falls below the one by which they have dropped, while ingesters judged by the true time.

**Fix.** A floor rises only to the end of the rows that it passes, as the store's own does, and by the same function. If the rules' clock is ahead, the leader begins a new generation of the same policy. The old one's floors then hide what it dropped, as after any change, and ingesters of either release hear of that. To hide by the floors of the rules in force as well would have needed those floors in every heartbeat.

**What changes.** Once a rule is removed, its records stay rejected only up to the last file that it dropped from, and not up to its cutoff. One test had relied on the difference, by a few seconds. A floor that an earlier release has put in the future stays there.
