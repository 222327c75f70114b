# TJ3: A recovery purges acknowledged logs that equal purged ones

- **State:** partly fixed
- **Test:** `accidents::purges::a_recovery_spares_equal_logs_that_were_committed_just_after_a_purge`; open: `known_issue_a_recovery_purges_an_uncommitted_upload_under_another_key`

## How it showed
Independent testing stored 3,000 logs under a second key while a purge searched for their equals. They were acknowledged and spared. A plain `stratum recover` then removed them, and exited with 0. Release 0.2 does too.

## Cause
A recovery matched by content alone in every flush that was *named* before the purge's search, since it might be a lost try of the purged records. But a name holds only the version that its ingester last knew, and says nothing of the commit.

## Fix
Content alone counts only in an upload that is not known to have been committed.

The first attempt took the uploads in question from a list that is filled only when a recovery has warnings, so purged logs came back. TJ4's test and script both caught that before it landed.

The test fails without the fix. The tester's script broke before, and holds now.

## What is left
An upload that is *not* known to have been committed still loses its rows that equal purged ones, though they came under another key. Sparing rows with a key was tried, and failed: a log that states its time keeps only a hash of its request, which looks like the random number of a request without an identity. The upload's ids can tell the two apart, so the purge would have to be given a flag for each row.
