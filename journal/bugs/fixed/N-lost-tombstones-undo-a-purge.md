# N: A recovery without a purge's tombstones brings its records back

- **State:** fixed
- **Test:** `accidents::purges::no_purge_is_undone_in_silence_for_want_of_its_tombstones`

## Cause
Found by reading. A recovery prefers a merge's inputs to its output, and then applies the tombstones that it finds. Lost or damaged ones were passed over, and it exited with 0.
It listed them among damaged files of ids. If the purge was younger than the last checkpoint, it did not know of a lost one at all.

## Fix
The copy of each commit names the purges that are not erased. An erasure takes deletions, and those wait for a checkpoint, so one of the two names every purge.
A recovery refuses if any of those is gone, or any tombstones are damaged. With `--keep-all` it gives them up, says to purge again, and exits with 3. That is kept apart from its doubts about data files, which make it keep more uploads and so could double records.

A second copy, as ids have, would make this rarer. But the refusal would still be needed for the loss of both, and a purge can be asked for again, as ids cannot.

## Cost
About 30 bytes in each commit's copy for each purge under way, and a walk over the purges' entries.
