# WC13: An empty value at a line's end masks the logs after it

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `removal::masking::notations::a_value_takes_the_logs_below_it_on_every_input_and_no_others`

**What happened.** After `cvv=`, 200 logs whose level was padded on the left were stored as `***`.

**The cause.** `=` opened a value, and any indented log went on with it.

**The fix.** A bare `=` opens nothing for later logs. A line that begins with a time and a level ends any value, and a stack frame cannot be the first line of one.
