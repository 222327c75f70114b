# KA4: A key's value in the next request is stored

- **State:** open in part
- **Found by:** independent testing of 2d182926, which listed it as a limit
- **Test:** `removal::masking::notations::a_value_takes_the_logs_below_it_on_every_input_and_no_others`, for the part that is fixed. The rest has none

**What happened.** A listed key's value on a later line was stored in the clear if the lines had the prefix of CRI or syslog, if a request ended between them, or if the value was a log of its own and not indented. So was a card across the cut of a line over 256 KiB.

**What is fixed.** Indentation is judged after the prefix.

**What is left.** None of these was tried.

| case | why |
|---|---|
| A request ends between the lines | The next may reach another node. `stratum ingest` could hold the key's line back, but it does not know the keys |
| The value is not indented | To mask the next log of any open value would destroy the one after each `Enter password:` |
| A card across a cut | Cutting long lines elsewhere would change their uids |
