# XE9: A card after an empty id of Datadog is stored in the clear

- **State:** fixed, and never released
- **Found by:** independent testing
- **Caused by:** the fix that spares Datadog's ids. 2d182926 did not have it
- **Test:** in `mask`, `an_empty_id_of_datadog_spares_no_card`

**What happened.** `dd.span_id= 4111111111111111` was neither masked nor found by `stratum.has:card`.

**The cause.** The test for the name passed over any spaces and quotes after the sign.

**The fix.** Only one opening quote may stand there, and after a colon one space.

**What it costs.** A card right after an empty `dd.span_id:` and one space cannot be told from an id, and stays.
