# U03: `recover` needs much memory at a high rate, and its version may show expired rows

- **State:** partly fixed
- **Test:** `accidents::salvage::the_last_retention_and_the_settings_come_back_and_a_guess_hides_nothing`, `rebuild::tests::known_issue_the_memory_of_a_recovery_grows_with_the_rate_of_writes`

## How it showed

Both were read in the code. The 20 GB at 1.9M records a second is computed, in [lineage.md](../lineage.md), and has not been run.

## Cause

The recovered version had no mark of expiry, so as a `snapshot` it hid nothing. And the ids of every flush since the checkpoint's floor are held at once: as they were read, as rows to compare, and as the new catalog's packs.

## Fix

The recovered version has a mark, as any tick's.

The memory is not attempted yet. The plan: read the files newest first, so that a flush is known to have been merged before it is opened; compare it only with the few that are not; and keep its ids only if `ids/` lacks them.

## Cost

None.

## Review

A second engineer read the code, and agrees with both parts. The memory was not measured.

## Still open

`stratum recover` holds the ids of about the last quarter of an hour's writes in memory, which would be some 20 GB at two million records a second. If it runs out, it has harmed nothing: run it again on a larger machine.
