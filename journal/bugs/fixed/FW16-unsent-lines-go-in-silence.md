# FW16: The follower does not say that unsent lines have gone

- **State:** fixed
- **Test:** `cli::follow::evidence::lines_that_were_seen_in_an_outage_and_have_gone_are_told`

Found by independent testing. A file got 1,000 lines in an outage, and was emptied, or deleted while the follower was down. No run named it.

**Cause.** The state had only the text that was read, and an outage ends all reading. The check also ran only if some other file was there to be saved.

**Fix.** The state says whether more was seen than read. The check runs at every start.

The test and the outside script fail with the command of 040acfe7, and pass now.
