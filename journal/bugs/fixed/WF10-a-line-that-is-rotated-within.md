# WF10: A line that the kubelet rotates a file within is never joined

- **State:** fixed for the follower
- **Found by:** independent testing of 2d182926
- **Test:** `cli::follow::crashes::a_line_that_the_kubelet_rotates_within_is_one_log_and_is_stored_once`

## How it showed

The rest of the line was a log without a level or fields. Its first part waited an hour in a file that nobody wrote.

## Cause

Each file has its own parser, and only a missing line break made the follower ask whether a rotated file still has a writer.

## Fix

A container's new file is read after the one before it, and its parser gets a copy of the parts with which that ends. The line is sent as two records with their own uids, which the node joins with nothing between them. The old file keeps its parts and its position, and sends them after a minute, when the node knows them already.

One record with all the text was rejected, though masking would then see the line whole. If either part had been stored by itself, as by a load, the other would be lost.

## Cost

Masking sees the two parts apart, as it did when they were two logs, so a value that the cut divides is not masked in the body. `stratum ingest` without `--follow`, and Docker's own rotation, still make two logs.
