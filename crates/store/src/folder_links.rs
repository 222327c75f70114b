//! Keeps two stores from sharing a directory through links.
//!
//! `data/` may be a link to a larger disk. `cp -a` copies the link, so a node on the copy would merge and
//! delete the original's files. Hence a store leaves its path in each directory that it links to, and
//! refuses one that is another store's. A store may have been renamed since, so it leaves its inode too.
//! A directory that is mounted counts as a link.
//!
//! A full copy of such a directory is nobody's, though it has a copy of that mark. So a second file says
//! which file the mark is.

use std::{
    ffi::OsStr,
    fs, io,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use crate::{folder_disk::lies_elsewhere, folder_write, layout::StoreFolder};

/// Holds the store's inode, a space, and its path.
const OWNER: &str = ".stratum-owner";
/// Holds the [`identity`] of that file. Release 0.2 wrote none.
const ORIGINAL: &str = ".stratum-original";

/// Fails if a link in `root` leads to a directory of another store.
pub(crate) fn check(root: &Path) -> io::Result<()> {
    links(root)
        .iter()
        .try_for_each(|link| check_link(root, link))
}

/// The same, and then marks those directories as this store's.
pub(crate) fn claim(root: &Path) -> io::Result<()> {
    for link in links(root) {
        check_link(root, &link)?;
        let inode = fs::metadata(root)?.ino();
        if owner(&link) != Some((inode, root.to_owned())) {
            let mark = [format!("{inode} ").as_bytes(), root.as_os_str().as_bytes()].concat();
            // It may be somebody else's link, to where nothing can be written.
            fs::write(link.join(OWNER), mark).ok();
        }
        if let Some(identity) = identity(&link).filter(|it| original(&link).as_ref() != Some(it)) {
            folder_write::write(&link.join(ORIGINAL), &identity.into(), true).ok();
        }
    }
    Ok(())
}

/// Those that a store could follow.
fn links(root: &Path) -> Vec<PathBuf> {
    let paths = StoreFolder::ALL.iter().map(|it| root.join(it.name()));
    paths
        .filter(|it| lies_elsewhere(root, it).is_ok_and(|it| it) && it.is_dir())
        .collect()
}

/// The mark's inode and, since two new disks number theirs alike, its time of birth. No copy keeps either.
fn identity(link: &Path) -> Option<String> {
    let mark = fs::metadata(link.join(OWNER)).ok()?;
    let born = mark
        .created()
        .unwrap_or(UNIX_EPOCH)
        .duration_since(UNIX_EPOCH);
    Some(format!(
        "{} {}",
        mark.ino(),
        born.unwrap_or_default().as_nanos()
    ))
}

fn original(link: &Path) -> Option<String> {
    fs::read_to_string(link.join(ORIGINAL)).ok()
}

fn owner(link: &Path) -> Option<(u64, PathBuf)> {
    if original(link).is_some_and(|it| Some(it) != identity(link)) {
        return None;
    }
    let mark = fs::read(link.join(OWNER)).ok()?;
    let (inode, path) = mark.split_at(mark.iter().position(|it| *it == b' ')?);
    let inode = str::from_utf8(inode).ok()?.parse().ok()?;
    Some((inode, OsStr::from_bytes(&path[1..]).into()))
}

fn check_link(root: &Path, link: &Path) -> io::Result<()> {
    let inode = |path: &Path| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
    let (target, name) = (
        fs::canonicalize(link)?,
        link.file_name().unwrap_or_default(),
    );
    // A store has a catalog, and one that shares this store's is this store.
    let is_rival = |other: &PathBuf| {
        inode(&other.join(name)) == inode(&target)
            && inode(&other.join("catalog"))
                .is_some_and(|it| Some(it) != inode(&root.join("catalog")))
    };
    let (own_inode, owner) = (fs::metadata(root)?.ino(), owner(link));
    let others = owner.iter().map(|(_, path)| path.clone());
    match others
        .chain(target.parent().map(PathBuf::from))
        .find(is_rival)
    {
        None => match owner.filter(|(inode, _)| *inode != own_inode) {
            None => Ok(()),
            Some((_, path)) => Err(io::Error::other(format!(
                "{} is a link to a directory of the store that was at {}, and each would delete \
                 the other's files. Give a copy its own files, as `cp -aL` does. If that store \
                 is no longer wanted, or has become this one, delete {}",
                link.display(),
                path.display(),
                link.join(OWNER).display(),
            ))),
        },
        Some(other) => Err(io::Error::other(format!(
            "{} is a link to a directory of the store at {}, and each would delete the other's \
             files. Give a copy its own files, as `cp -aL` does. If that store is no longer \
             wanted, move it away",
            link.display(),
            other.display(),
        ))),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use object_store::ObjectStoreExt;

    use super::*;
    use crate::Store;

    #[tokio::test]
    async fn a_copy_whose_data_is_a_link_to_the_originals_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let path = |name: &str| dir.path().join(name);
        let open = |name| Store::open(path(name).to_str().unwrap());
        for name in ["disk/data", "plain/data", "plain/catalog"] {
            fs::create_dir_all(path(name)).unwrap();
        }
        for (name, data) in [("original", "disk"), ("copy", "disk"), ("linked", "plain")] {
            fs::create_dir_all(path(name).join("catalog")).unwrap();
            symlink(path(data).join("data"), path(name).join("data")).unwrap();
        }
        let original = open("original").unwrap().raw();
        original.put(&"probe/x".into(), "".into()).await.unwrap();
        for name in ["copy", "linked"] {
            let refusal = open(name).unwrap_err().to_string();
            assert!(refusal.contains("would delete the other's"), "{refusal}");
        }
        fs::rename(path("original"), path("moved")).unwrap();
        open("moved").unwrap();
        let refusal = open("copy").unwrap_err().to_string();
        assert!(refusal.contains(OWNER), "{refusal}");
        fs::remove_file(path("disk/data").join(OWNER)).unwrap();
        open("copy").unwrap();
    }

    #[tokio::test]
    async fn a_copy_with_a_disk_of_its_own_is_not_refused_and_then_guards_that() {
        let dir = tempfile::tempdir().unwrap();
        let path = |name: &str| dir.path().join(name);
        let open = |name| Store::open(path(name).to_str().unwrap());
        let copy = |from, to| {
            let mut command = std::process::Command::new("cp");
            assert!(
                command
                    .arg("-a")
                    .args([from, to].map(path))
                    .status()
                    .unwrap()
                    .success()
            );
        };
        for name in ["old/disk", "old/store/catalog"] {
            fs::create_dir_all(path(name)).unwrap();
        }
        symlink("../disk", path("old/store/data")).unwrap();
        let old = open("old/store").unwrap().raw();
        old.put(&"data/00/x".into(), "".into()).await.unwrap();
        copy("old", "new");
        let new = open("new/store").unwrap().raw();
        new.put(&"data/00/y".into(), "".into()).await.unwrap();

        copy("new/store", "new/twin");
        fs::rename(path("new/store"), path("new/moved")).unwrap();
        open("new/twin").unwrap_err();
    }
}
