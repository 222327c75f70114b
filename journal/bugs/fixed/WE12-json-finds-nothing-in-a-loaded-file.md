# WE12: `| json` finds nothing in a loaded file of JSON

- **State:** fixed as far as it can be: the reply warns
- **Test:** `loki::series::json_warns_of_lines_that_are_no_longer_whole`

Found by independent testing. `| json | level="error"` counted none of five such lines, with a 200 and no warning.

**Cause.** Only Loki's route keeps the line. Elsewhere the body is the message, and the names of the level's and the message's keys are gone, so the line cannot be rebuilt.

**Fix.** The answer cannot be Loki's, so it says so: it has a warning if `json` meets a selected log that was not pushed and whose body is no object. To keep every line twice would cost all users storage for the few who use LogQL.

**Cost.** A look for one such log, which reads the selected bodies again if there is none. A log that really was plain text gets the warning too, and a line filter alone gets none.
