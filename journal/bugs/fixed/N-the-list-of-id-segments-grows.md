# N: The list of id segments grows with every record that is kept

- **State:** fixed
- **Test:** `the_manifest_grows_far_slower_than_the_ids`, those in `index::tests::lists`, and the simulation's `the_invariants_hold_while_lists_of_ids_are_lost`. `no_id_is_missed_however_long_a_lost_list_takes_to_make_again` was expected to fail while writes waited only 20 s

## How it showed
By computation: the manifest took 90 bytes for each million ids. At 100,000 records a second for 14 days the leader would rewrite 11 MB every few seconds, and at 1.9M a second the manifest would outgrow it within a day.

## Cause
Since [E07](E07-late-regrouped-retry.md), every record's id lasts as long as its row. The manifest listed every segment in one row of the ledger, which was written whole at each change and searched by each look-up.
The hourly sweep and the mender also held a listing of all the segments in memory.

## Fix
Each level of segments is now a copy-on-write B-tree. Its top is in the manifest, and its other nodes are *lists*: objects under `ids/` with the entries of about 128 segments or lists. The manifest has at most 128 entries
for each kind, level and height, and archiving waits for merges once level 0 has 256. So what a leader holds, writes with a flush and reads at a takeover grows with the logarithm of the ids. In the test, 3,900 segments under lists of 8
took at most 50 entries, 6 GETs for a look-up and 12 PUTs for a flush. The sweep and the mender go through the listing 4,096 names at a time.

A list has two copies and is mended as a segment is. If both are lost, or give errors for 4 s, the leader makes it again from the footers of its segments, and the writes that it might know get a 503 until then. `stratum recover` lists the segments as before, and folds them into new lists.
A leader folds the flat manifest of an earlier build in its first step.

## Cost
A look-up of an old id reads up to three lists that are not cached, one after the other. Opening and folding lists adds a few PUTs for each hundred segments. If merges fall 256 segments behind, commits are refused until they catch up.
A store with more than 4,096 objects under `ids/` is listed at a slice a minute, so a missing copy may be noticed hours later. The manifest has one more field, from which the next leader goes on with the listing. Builds up to 62a37f9 cannot lead a store that has lists, and say to upgrade.

## Limits
If a segment is unreadable in both copies too, the list can take an hour to make. Writes then go on after 20 s, as they do when [both copies of ids are lost](N-both-copies-of-ids-are-lost.md).
No cluster has been run for long enough to have millions of segments. `stratum recover` itself still holds an entry for each segment, as it does for each data file.

## Review
Three bugs were found and fixed, and a second engineer saw a test in `index::tests::lists` fail without each fix. Segments that were unreadable for 20 s together with their list were left out of the new list and swept away for good; they are now waited for for an hour, as by a merge.
An unreadable list was made again only once look-ups had begun to pass over it. And each leader began the sweep anew, so short terms never reached the end of `ids/`.
With real nodes, a leader of 62a37f9 stored 7.8 million logs in 200 segments. This build took over, read that manifest and wrote a list. 62a37f9 then refused to lead, and said to upgrade. Both copies of the list were deleted, and it was made again. Cut retries were known before and after.
In a store without lists, nodes of both builds ran side by side, and the lead went from old to new and back and forth again. Of a million spans and logs, all sent again whole or cut, each was stored once.
The longer wait was only read. Any segment that is passed over ends it, even one that is not beneath the list.
