# N: A backup of all but `data/` is served without the newer records

- **State:** open
- **Test:** `accidents::salvage::known_issue_a_backup_of_all_but_the_data_that_lacks_one_commit_is_served`

## How it showed
In the check from outside, seeds 58032, 58126 and 58132. `catalog/`, `cluster/`, `watermark/` and `commits/` were put back from a copy that lacked the last 1 to 20 commits, and `data/` stayed as it was.
The node started, and answered without those records. Their files became unknown objects. Of 1,050 acknowledged logs, 1,000 were missing. With 2 s between two commits the copy was refused.
[L09](L09-lost-last-commit.md) closed this gap only where `commits/` is current.

## Cause
The names of the data files were then the only trace of a later version. A name held the version of its node's last heartbeat, so twenty files that were committed within a second all had the copy's version.

## Fix
One was tried, and is not in the code. A node remembered the newest version that applied one of its own operations, and named objects by that. Copies that lacked 2, 5 and 20 commits were then refused.
But the simulation of recoveries failed on 2 of its 40 seeds, with `was written without asking`. Its ingesters record the heartbeat's version as that of their question, which was now lower than their files' names. Real ones record the name's.
So the fault is probably the simulation's, but that was not shown.

## Still open
Such a copy is served if no newer file's name has a later version: if it lacks a single commit, or only those of about a second. Their files are deleted after the grace.
For a single commit no fix is possible. The bucket is the same, object for object, as if the copy were current and that ingester had died before its commit, which happens at any crash and must not stop a start.
After putting back anything but the whole store, run `stratum recover` before any node starts. It keeps those files, as it did in all five such stores of seed 58132.
Once nodes have served the copy and saved a checkpoint, a plain recovery passes over them. Within the grace, stop every node, move `checkpoints/`, `spare/` and `unlisted/` away, and run `stratum recover --keep-all`, which may double other records.

## Review
A second engineer checked the argument for a single commit, which holds: the node's replica is the only other trace, and need not survive.
The advice was to recover at any time within the grace, and that was wrong. On real nodes that had served such a copy until their first checkpoint, `stratum recover` exited with 0 and lacked 50 of 1,250 logs (seed 59310).
With the checkpoints removed, `--keep-all` then had each once. `unlisted/` should go too, since those files are marked by then, and would give way to equal rows.
