//! Notices that the disk of a store's `data/` is not mounted.
//!
//! `data/` may be a mount point, or a link to one. Without its disk it is an empty directory, and files
//! that were written there would be hidden once the disk was back. Inodes cannot show that to a node that
//! starts meanwhile, since they may differ at every boot.
//!
//! So a store leaves a *mark* in such a directory, and then a *note* in its own. With the note and
//! without the mark, it is not used. A copy of both is as good as the original, wherever its `data/` lies.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path};

use crate::folder_write;

const DATA: &str = "data";
const MARK: &str = "data/.stratum-disk";
/// Not hidden, so that `mv store/*` takes it along.
const NOTE: &str = "data.elsewhere";
const TEXT: &str = "Stratum uses this store only while it has data/.stratum-disk, which shows that \
                    the disk of data/ is mounted.\n";

pub(crate) fn check(root: &Path) -> io::Result<()> {
    if !root.join(NOTE).exists() {
        return Ok(());
    }
    fs::metadata(root.join(MARK)).map(drop).map_err(|error| {
        io::Error::other(format!(
            "{} is not the directory that this store has used: is its disk mounted? It should have \
             {MARK} ({error}). If that disk is lost for good, or its files have been moved here, \
             delete {}",
            root.join(DATA).display(),
            root.join(NOTE).display(),
        ))
    })
}

/// Leaves the mark and the note, if `data/` lies elsewhere and they can be written.
pub(crate) fn mark(root: &Path) {
    let (Ok(data), Ok(own)) = (fs::symlink_metadata(root.join(DATA)), fs::metadata(root)) else {
        return;
    };
    if (data.is_symlink() || data.dev() != own.dev()) && !root.join(NOTE).exists() {
        let write = |name| folder_write::write(&root.join(name), &TEXT.into(), true);
        write(MARK).and_then(|_| write(NOTE)).ok();
    }
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;
    use object_store::ObjectStoreExt;

    use super::*;
    use crate::Store;

    #[tokio::test]
    async fn nothing_is_written_in_the_place_of_a_disk_that_is_not_mounted() {
        let dir = tempfile::tempdir().unwrap();
        let [root, point, disk] = ["store", "point", "disk"].map(|it| dir.path().join(it));
        let open = || Store::open(root.to_str().unwrap()).unwrap().raw();
        let running = open();
        fs::create_dir(&point).unwrap();
        std::os::unix::fs::symlink(&point, root.join(DATA)).unwrap();
        let (old, new) = ("data/old".into(), "data/new".into());
        running.put(&old, "rows".into()).await.unwrap();
        let unmount = || fs::rename(&point, &disk).and_then(|()| fs::create_dir(&point));

        unmount().unwrap();
        let started_early = open();
        for node in [&running, &started_early] {
            let refusals = [
                node.put(&new, "rows".into()).await.unwrap_err(),
                node.get(&old).await.unwrap_err(),
                node.list(Some(&DATA.into())).try_next().await.unwrap_err(),
            ];
            for refusal in refusals.map(|it| it.to_string()) {
                assert!(refusal.contains("is its disk mounted?"), "{refusal}");
            }
        }

        // This fails unless the mount point is still empty.
        fs::rename(&disk, &point).unwrap();
        for node in [&running, &started_early] {
            node.put(&new, "rows".into()).await.unwrap();
        }

        // The disk is given up, and its successor is marked in turn.
        unmount().unwrap();
        fs::remove_file(root.join(NOTE)).unwrap();
        running.put(&new, "rows".into()).await.unwrap();
        assert!(root.join(MARK).exists() && root.join(NOTE).exists());
    }

    #[tokio::test]
    async fn a_plain_directory_gets_no_note() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path().to_str().unwrap()).unwrap().raw();
        store.put(&"data/file".into(), "".into()).await.unwrap();
        assert!(!dir.path().join(NOTE).exists());
    }
}
