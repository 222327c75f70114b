# N: Writes are acknowledged into the mount point of a `data/` whose disk is not mounted

- **State:** fixed
- **Found by:** a tester of 08b98cd, on real processes
- **Test:** `folder_disk::tests::nothing_is_written_in_the_place_of_a_disk_that_is_not_mounted`. It was seen to fail with the fix switched off.

## How it showed

`data/` was a link to a disk's mount point. A node that started before the mount, or outlived an unmount, was ready and acknowledged writes. Once the disk was back their files were hidden, and every query that reached them failed.

## Cause

A folder counted as in place while any of its main directories was, and a node that had just started knew nothing of what they had been.

## Fix

If `data/` is a link or on another device, a write leaves a mark in it and then a note beside it (`store/src/folder_disk.rs`). With the note and without the mark, every write, listing and failed read is refused with "is its disk mounted?", and so is `/ready`. A recovery therefore gives up no file.

## Cost

One `stat` call in each check of a folder. While a network mount of `data/` hangs, [so does that call](N-a-hung-data-disk-freezes-the-node.md). Whoever replaces the disk, or moves its files without the hidden one, must delete the note, as the refusal says.

## Limits

The store must have been written to by this release while its disk was mounted and had held a data file. A `data/` that is no link, but a bind mount from the store's own device, gets no mark.

## Review

A second engineer tried new stores, four kinds of backup, a read-only disk, and unmounts under load beside kills and pauses. No record was lost or doubled. A disk that is late at an upgrade [was then refused](N-a-bare-mount-point-is-marked.md).
