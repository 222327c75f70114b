# N: A node on a copy with a linked `data/` deletes the original's files

- **State:** fixed
- **Found by:** a tester of c796b1d, on real processes
- **Test:** `a_copy_whose_data_is_a_link_to_the_originals_is_refused`. It was seen to fail with the fix switched off.

## How it showed
A store's `data/` was a link to a larger disk. A node on a `cp -a` of it merged a shared file and deleted it.

## Cause
Links were followed, and nothing said whose their target was.

## Fix
Before its first write a node leaves its store's path in each linked directory, as `.stratum-owner`. A store is refused if one of its links leads to a directory of another that still exists (`store/src/folder_links.rs`).

## Cost
A store with such a link must be reached by paths that show the same `catalog/`, and so not through FUSE as well.

## Limits
The original must have been written to by this release first. A directory that is shared by a mount is not noticed.

## Review
A second engineer started, verified and recovered stores in which one directory or all were links, and all worked. By reading, an original that had been renamed was not protected until it was written to again.
So the mark now holds the store's inode too, and a store with another is refused until the mark is deleted, as the refusal says. That includes a store that was restored or moved to another disk and kept its link. The test has that case, and it fails with the old rule, which knows no other store.
