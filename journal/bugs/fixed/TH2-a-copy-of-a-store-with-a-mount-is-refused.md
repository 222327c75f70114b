# TH2: A full copy of a store whose `data/` is a mount is refused

- **State:** fixed
- **Test:** `folder_links::tests::a_copy_with_a_disk_of_its_own_is_not_refused_and_then_guards_that`
- **Caused by a fix:** 1d5d0ae4, which treats a mount like a link

## How it showed
Independent testing found it. The stopped store is moved with `cp -a` to a place whose `data/` is another mount. `serve` exits and calls `data/` a link to the old store. Nothing is lost, and the message names the file to delete. It broke 2 of 2 runs, and 040acfe7 starts.

## Cause
In `folder_links.rs` mounts now get `.stratum-owner` too, which `cp -a` and rsync copy. `check_link` refuses any other root's inode.

## Fix
A second file, `.stratum-original`, has the mark's own inode and time of birth. A mark that has others is a copy, and is ignored until the new store replaces it. That also lets a store be copied together with the directory that it links to, which 0.2 refused.

The inode of `data/` would not do, since the root of every ext4 disk has the same. Nor would another field in the mark, whose whole rest 0.2 reads as a path.

The test has a link in place of the mount, which takes the same path through the code. It was not run without the fix. With two real mounts, the server before the fix refused the copy, and this one takes writes in it.

## Limits
A mark that only 0.2 has written has no second file, and is believed as before. A copy of a whole disk, block by block, keeps both numbers and is still refused, with the name of the file to delete.
