# TH2: A full copy of a store whose `data/` is a mount is refused

- **State:** open
- **Test:** none
- **Caused by a fix:** 1d5d0ae4, which treats a mount like a link

## How it showed
Independent testing found it. The stopped store is moved with `cp -a` to a place whose `data/` is another mount. `serve` exits and calls `data/` a link to the old store. Nothing is lost, and the message names the file to delete. It broke 2 of 2 runs, and 040acfe7 starts.

## Cause
In `folder_links.rs` mounts now get `.stratum-owner` too, which `cp -a` and rsync copy. `check_link` refuses any other root's inode.

## What is left to try
Also note the inode of `data/` in the mark, and ignore a mark whose directory has another.
