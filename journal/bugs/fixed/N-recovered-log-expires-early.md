# N: A recovered log without a time may expire early

- **State:** fixed
- **Test:** `rebuild::tests::of_two_tries_the_one_that_was_committed_is_kept`, `of_two_tries_that_overlapped_the_later_stamp_is_kept`, and the oracle of `simulation::salvage`. `the_later_stamp_of_a_log_is_kept_though_its_file_ranks_last` failed on 79a50df0 as a known issue

## How it showed

The guarantees admitted it. A log without a time is stamped on arrival. If its first try was uploaded and never committed, and its retry was acknowledged, `stratum recover` kept the first, with the earlier stamp.

## Cause

Of two uploads that share a row, the older kept it. Preferring the newer by name was not enough, since two flushes can overlap.

## Fix

The last commit's copy now names [every live file](N-a-flush-lost-with-the-commits.md), so the try that was committed is known, and keeps its rows. The log has the very stamp that it had before.

## Cost

Those names. A recovery reads the ids of the uploads in question once more, if any has a stamped log.

## Without `commits/`

The recovery then exits with 3, and prefers a file that a merge has read, since that was committed. Among the other sound uploads, it ranked whole files by their newest rows, and the first could hold the earlier stamp of some request.
Now each stamped row gives way to the try of it that was stamped last, whichever file ranks first (`dedup/src/file_ids/stamps.rs`). Stamps only rise along such a chain, so its last row is kept.

## Review
A second engineer read the ranking and ran its tests. It has not been tried with real nodes.
Another found that a row which gave way to a file of a later batch still cancelled that file's, so that both were left out. `of_two_files_each_keeps_the_logs_that_it_stamped_later` failed until that was mended.
The simulation then lost an event in two seeds, until rows that gave way in one batch went on doing so in all later ones. So a recovery holds the stamps of all the uploads in question in memory.
