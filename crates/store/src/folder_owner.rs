//! Whose the files of a folder are. Nothing in it is open to other users, who could otherwise read the
//! rows and the cluster's secret without a key.
//!
//! What root makes in a folder belongs to the owner of the directory that it is in. Otherwise a command
//! that is run with `sudo` would leave files and directories that the store's nodes may not write.
//! If that directory is root's, and its group may write it, that group gets the same rights.

use std::{
    fs::{self, File, Permissions},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown},
    path::Path,
};

use nix::{fcntl::AtFlags, libc, sys::stat::fstatat};

use crate::StoreFolder;

const ROOT: u32 = 0;
/// Bits of a mode.
const STICKY: u32 = 0o1000;
const GROUP: u32 = 0o070;
const GROUP_WRITE: u32 = 0o020;
const OTHERS: u32 = 0o007;
const EXECUTE: u32 = 0o111;

/// The group's bits stay, for a store that its operator shares with a group.
const DIRECTORY_MODE: u32 = 0o770;
const FILE_MODE: u32 = 0o660;

/// Makes the store's own directory, for its owner alone, unless it exists.
pub fn create_root(path: &Path) -> io::Result<()> {
    if let Some(parent) = path.parent() {
        fs::create_dir_all(parent)?;
    }
    fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(path)
}

/// Closes the directories of the store at `root` to other users if the one with its secret is open to them,
/// as release 0.1 left it. Returns whether it was.
pub fn close_to_others(root: &Path) -> io::Result<bool> {
    let open = |folder: &StoreFolder| {
        let path = root.join(folder.name());
        let mode = fs::metadata(&path).ok()?.mode();
        (mode & OTHERS != 0).then_some((path, mode))
    };
    // Last, so that an attempt that is cut short is made again.
    let Some(last) = open(&StoreFolder::Cluster) else {
        return Ok(false);
    };
    let rest = StoreFolder::ALL
        .iter()
        .filter(|it| **it != StoreFolder::Cluster);
    for (path, mode) in rest.filter_map(open).chain([last]) {
        fs::set_permissions(path, Permissions::from_mode(mode & !OTHERS))?;
    }
    Ok(true)
}

/// Makes a file that must not exist, and opens it for appending.
pub fn create_file(path: &Path) -> io::Result<File> {
    let file = File::options()
        .append(true)
        .create_new(true)
        .mode(FILE_MODE)
        .open(path)?;
    if file.metadata()?.uid() == ROOT
        && let Some(Ok(parent)) = path.parent().map(fs::metadata)
    {
        hand_over(&file, parent.uid(), parent.gid(), parent.mode() & !EXECUTE);
    }
    Ok(file)
}

pub fn create_directory(path: &Path) -> io::Result<()> {
    fs::DirBuilder::new().mode(DIRECTORY_MODE).create(path)?;
    // Not by its path, which that owner could lead elsewhere meanwhile.
    let flags = libc::O_DIRECTORY | libc::O_NOFOLLOW;
    let directory = File::options().read(true).custom_flags(flags).open(path)?;
    if directory.metadata()?.uid() == ROOT
        && let Ok(parent) = fstatat(&directory, "..", AtFlags::empty())
    {
        hand_over(&directory, parent.st_uid, parent.st_gid, mode_of(&parent));
    }
    Ok(())
}

#[allow(clippy::useless_conversion, reason = "it has 16 bits on some systems")]
fn mode_of(file: &libc::stat) -> u32 {
    file.st_mode.into()
}

/// The owner and the `mode` are those of its directory. Some mounts let nobody change either.
fn hand_over(made: &File, user: u32, group: u32, mode: u32) {
    if user != ROOT {
        fchown(made, Some(user), Some(group)).ok();
    } else if mode & (GROUP_WRITE | STICKY) == GROUP_WRITE
        && fchown(made, None, Some(group)).is_ok()
        && let Ok(own) = made.metadata()
    {
        (made.set_permissions(Permissions::from_mode(own.mode() | (mode & GROUP)))).ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_open_to_other_users() {
        let dir = tempfile::tempdir().unwrap();
        let paths =
            ["new/store", "new/store/data", "new/store/data/file"].map(|it| dir.path().join(it));
        create_root(&paths[0]).unwrap();
        create_directory(&paths[1]).unwrap();
        create_file(&paths[2]).unwrap();
        let [root, directory, file] = paths.map(|it| fs::metadata(it).unwrap().mode());
        assert_eq!(
            [root & 0o777, directory & 0o007, file & 0o007],
            [0o700, 0, 0]
        );
    }

    #[test]
    fn what_root_makes_in_a_users_directory_is_that_users() {
        let (dir, user) = (tempfile::tempdir().unwrap(), 65534);
        if std::os::unix::fs::chown(dir.path(), Some(user), Some(user)).is_err() {
            return println!("SKIPPED: it needs root");
        }
        let [directory, file] = ["data", "data/file"].map(|it| dir.path().join(it));
        create_directory(&directory).unwrap();
        crate::folder_write::write(&file, &"rows".into(), true).unwrap();
        let owners = [directory, file].map(|it| fs::metadata(it).unwrap().uid());
        assert_eq!(owners, [user; 2]);
    }

    #[test]
    fn what_root_makes_in_a_groups_directory_is_that_groups() {
        let (dir, group) = (tempfile::tempdir().unwrap(), 65534);
        if std::os::unix::fs::chown(dir.path(), Some(ROOT), Some(group)).is_err() {
            return println!("SKIPPED: it needs root");
        }
        fs::set_permissions(dir.path(), Permissions::from_mode(0o770)).unwrap();
        let [directory, file] = ["cluster", "cluster/lock"].map(|it| dir.path().join(it));
        create_directory(&directory).unwrap();
        create_file(&file).unwrap();
        let made = [directory, file].map(|it| fs::metadata(it).unwrap());
        let rights = made.map(|it| (it.gid(), it.mode() & 0o070));
        assert_eq!(rights, [(group, 0o070), (group, 0o060)]);
    }
}
