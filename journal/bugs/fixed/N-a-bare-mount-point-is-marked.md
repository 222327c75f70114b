# N: A disk that is late at an upgrade is refused, and its mount point passes for it from then on

- **State:** fixed
- **Found by:** a tester of the fix of [an unmounted `data/`](N-an-unmounted-data-disk-takes-writes.md), on real processes
- **Test:** `folder_disk::tests::a_mount_point_that_was_used_before_its_disk_came_does_not_pass_for_the_disk`. It was seen to fail without the fix, as both of its cases did on real processes.

## How it showed

At its first start after an upgrade, a node came up before the disk of `data/` was mounted. Once the disk was there, every write got "is its disk mounted?".
The operator deleted the note, as the refusal says. At a later boot without the disk, writes were acknowledged, and were missing when it was back.

## Cause

Any write, even of a probe, marked whatever was at `data/`. All marks had one name, so the one that stayed under the mount was as good as the disk's.

## Fix

An empty `data/` is not marked. Each mark has a random name, which the note states (`store/src/folder_disk.rs`).

## Limits

A write that comes before the disk has ever been marked or mounted still goes into the mount point. The disk is then refused, and the runbook says to move those files to it. If they are copied with their mark, both directories pass for the disk.

## Review

A second engineer read it for nodes that mark at once, and for marks that a node remembers, and found nothing.
