//! Notices that the disk of a store's `data/` is not mounted.
//!
//! `data/` may be a mount point, or a link to one. Without its disk it is an empty directory, and files
//! that were written there would be hidden once the disk was back. Inodes cannot show that to a node that
//! starts meanwhile, since they may differ at every boot.
//!
//! So a store leaves a *mark* in such a directory, and then a *note* in its own, which names the mark. With the
//! note and without that mark, it is not used. A copy of both is as good as the original, wherever its `data/` lies.
//!
//! A directory is marked only once it has held data files, since an empty one may be the bare mount point.
//! One that was used all the same keeps its mark under the disk, so each mark has a name of its own.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use parking_lot::Mutex;

use crate::{folder_listing::is_spread, folder_write};

const DATA: &str = "data";
/// Hexadecimal digits follow.
const MARK: &str = "data/.stratum-disk-";
/// Not hidden, so that `mv store/*` takes it along.
const NOTE: &str = "data.elsewhere";

/// The mark that the note named when it was last read. While that is there, a check opens no file.
#[derive(Debug, Default)]
pub(crate) struct Mark(Mutex<Option<PathBuf>>);

impl Mark {
    pub fn check(&self, root: &Path) -> io::Result<()> {
        let known = self.0.lock().clone();
        if !is_noted(root) || known.is_some_and(|it| it.exists()) {
            return Ok(());
        }
        let find = || {
            let note = fs::read_to_string(root.join(NOTE))?;
            let mark = note.split_whitespace().find(|it| is_mark(it));
            let mark = root.join(mark.ok_or(io::ErrorKind::InvalidData)?);
            *self.0.lock() = Some(mark.clone());
            fs::metadata(mark).map(drop)
        };
        find().map_err(|error| {
            io::Error::other(format!(
                "{} is not the directory that this store has used: is its disk mounted? It should \
                 have the hidden file that {NOTE} names ({error}). If that disk is lost for good, \
                 or its files are here, delete {}",
                root.join(DATA).display(),
                root.join(NOTE).display(),
            ))
        })
    }
}

/// Whether `data/` is known to lie elsewhere. It does not touch that disk.
pub(crate) fn is_noted(root: &Path) -> bool {
    root.join(NOTE).exists()
}

fn is_mark(path: &str) -> bool {
    (path.strip_prefix(MARK)).is_some_and(|it| u64::from_str_radix(it, 16).is_ok())
}

/// Whether a `directory` of the store at `root` is a link, or a mount point.
pub(crate) fn lies_elsewhere(root: &Path, directory: &Path) -> io::Result<bool> {
    let found = fs::symlink_metadata(directory)?;
    Ok(found.is_symlink() || found.dev() != fs::metadata(root)?.dev() || is_mount_root(directory))
}

/// A bind mount may have the device of its parent.
#[cfg(target_os = "linux")]
fn is_mount_root(directory: &Path) -> bool {
    use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
    statx(CWD, directory, AtFlags::empty(), StatxFlags::empty())
        .is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

#[cfg(not(target_os = "linux"))]
fn is_mount_root(_: &Path) -> bool {
    false
}

/// Leaves the mark and the note, if `data/` lies elsewhere and has been used.
pub(crate) fn mark(root: &Path) -> io::Result<()> {
    if !lies_elsewhere(root, &root.join(DATA))? || is_noted(root) {
        return Ok(());
    }
    let entries = fs::read_dir(root.join(DATA))?.flatten();
    let names = Vec::from_iter(entries.filter_map(|it| it.file_name().into_string().ok()));
    if !names.iter().any(|it| is_spread(it)) {
        return Ok(());
    }
    let mut paths = names.iter().map(|name| format!("{DATA}/{name}"));
    let new = || format!("{MARK}{:016x}", rand::random::<u64>());
    let mark = paths.find(|it| is_mark(it)).unwrap_or_else(new);
    let text = format!(
        "Stratum uses this store only while {mark} shows that the disk of data/ is mounted.\n"
    );
    for name in [&mark, NOTE] {
        folder_write::write(&root.join(name), &text.clone().into(), true)?;
    }
    Ok(())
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
        let (old, new) = ("data/00/old".into(), "data/00/new".into());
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
        fs::rename(&point, dir.path().join("successor")).unwrap();
        fs::create_dir(&point).unwrap();
        running.put(&new, "rows".into()).await.unwrap_err();
    }

    #[tokio::test]
    async fn a_mount_point_that_was_used_before_its_disk_came_does_not_pass_for_the_disk() {
        let dir = tempfile::tempdir().unwrap();
        let [root, bare, disk] = ["store", "bare", "disk"].map(|it| dir.path().join(it));
        let store = Store::open(root.to_str().unwrap()).unwrap().raw();
        let put = async |data: &Path, path: &str| {
            fs::create_dir_all(data).unwrap();
            fs::remove_file(root.join(DATA)).ok();
            std::os::unix::fs::symlink(data, root.join(DATA)).unwrap();
            store.put(&path.into(), "".into()).await
        };
        put(&bare, "probe/x").await.unwrap();
        put(&disk, "probe/x").await.unwrap();

        // Here the disk hides a file, so it is refused until the note is deleted.
        put(&bare, "data/00/x").await.unwrap();
        put(&disk, "data/01/x").await.unwrap_err();
        fs::remove_file(root.join(NOTE)).unwrap();
        put(&disk, "data/01/x").await.unwrap();
        let refusal = put(&bare, "data/00/y").await.unwrap_err().to_string();
        assert!(refusal.contains("is its disk mounted?"), "{refusal}");
        put(&disk, "data/01/y").await.unwrap();
    }

    #[tokio::test]
    async fn a_plain_directory_gets_no_note() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path().to_str().unwrap()).unwrap().raw();
        store.put(&"data/00/x".into(), "".into()).await.unwrap();
        assert!(!dir.path().join(NOTE).exists());
    }
}
