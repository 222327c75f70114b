# WC8: A blank line or another pod ends a value that comes line by line

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `removal::masking::notations::a_value_takes_the_logs_below_it_on_every_input_and_no_others`

**What happened.** A PEM block that came as one log for each line was stored in the clear after its empty line, or after another pod's line.

**The cause.** Later logs had another test than later lines of one text, and a service had one open value.

**The fix.** Both use `OpenValue::judge`. Each writer, which is a resource and a stream, has its own open value. One that has not been seen inherits the service's last, until it writes a line that is no part of it.
