# WB3: Answers do not name a lifted mute that other nodes still applied

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** that of [WC11](WC11-a-lifted-mute-hides-what-it-rejected.md)

**What happened.** After 7 of 10 lifts, other nodes rejected logs until their next heartbeat, and a count from the lift on had no `muted`.

**The cause.** That of WC11.

**The fix.** That of WC11. Those logs are still rejected, and their senders are told so.
