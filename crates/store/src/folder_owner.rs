//! What root makes in a folder belongs to the owner of the directory that it is in. Otherwise a command
//! that is run with `sudo` would leave files and directories that the store's nodes may not write.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{MetadataExt, OpenOptionsExt, fchown},
    path::Path,
};

use nix::{fcntl::AtFlags, libc, sys::stat::fstatat};

const ROOT: u32 = 0;

/// Makes a file that must not exist, and opens it for appending.
pub fn create_file(path: &Path) -> io::Result<File> {
    let file = File::options().append(true).create_new(true).open(path)?;
    if file.metadata()?.uid() == ROOT
        && let Some(Ok(parent)) = path.parent().map(fs::metadata)
    {
        hand_over(&file, parent.uid(), parent.gid());
    }
    Ok(file)
}

pub fn create_directory(path: &Path) -> io::Result<()> {
    fs::create_dir(path)?;
    // Not by its path, which that owner could lead elsewhere meanwhile.
    let flags = libc::O_DIRECTORY | libc::O_NOFOLLOW;
    let directory = File::options().read(true).custom_flags(flags).open(path)?;
    if directory.metadata()?.uid() == ROOT
        && let Ok(parent) = fstatat(&directory, "..", AtFlags::empty())
    {
        hand_over(&directory, parent.st_uid, parent.st_gid);
    }
    Ok(())
}

/// Some mounts let nobody change an owner.
fn hand_over(made: &File, user: u32, group: u32) {
    if user != ROOT {
        fchown(made, Some(user), Some(group)).ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
}
