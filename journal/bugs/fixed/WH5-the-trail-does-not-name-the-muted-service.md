# WH5: The audit trail does not say which service was muted

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `access::audit::it_says_which_service_was_muted`; in `http`, `the_shape_stays_and_the_values_go`

**What happened.** A mute of `payments` was recorded as `? 7d`, and LogQL's `{service_name="payments"}` as `{?="?"}`.

**The cause.** A name is kept only after the word `service`, and the event took the member's value without its name.

**The fix.** The event has `service:payments`, also for a lifting. `service_name` and `service.name` count as that word.
