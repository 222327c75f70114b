//! A node's own folder for its cache and spills. It goes when the node exits or, after a crash,
//! when the next starts.
//!
//! Its name proves nothing: a store or anything else may be called alike. So it holds a marker with
//! the number of its own inode, which no copy and no other folder has.

use std::{
    fs::{self, File, Permissions},
    io,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
};

const PREFIX: &str = "stratum-scratch-";
const MARKER: &str = "made-by-a-node";

pub struct Scratch {
    path: PathBuf,
    /// Marks the folder as in use. The kernel releases it however the process ends.
    _lock: File,
}

impl Scratch {
    pub fn create_in(parent: &Path) -> io::Result<Self> {
        fs::create_dir_all(parent)?;
        remove_abandoned(parent);
        // Locked before it gets its name, so that a node starting beside this one never takes it
        // for abandoned.
        let unnamed = tempfile::Builder::new()
            .prefix("")
            .rand_bytes(12)
            // It will hold every tenant's data.
            .permissions(Permissions::from_mode(0o700))
            .tempdir_in(parent)?;
        let lock = File::open(&unnamed)?;
        lock.lock()?;
        fs::write(unnamed.path().join(MARKER), marker_of(&lock)?)?;
        let path = parent.join(format!(
            "{PREFIX}{}",
            unnamed.path().file_name().unwrap_or_default().display()
        ));
        fs::rename(unnamed.keep(), &path)?;
        Ok(Self { path, _lock: lock })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // It may have been deleted, and its name taken. What cannot be removed now is found again at
        // the next start.
        if File::open(&self.path).is_ok_and(|folder| is_marked(&self.path, &folder)) {
            let _ = fs::remove_dir_all(&self.path);
        }
    }
}

fn marker_of(folder: &File) -> io::Result<String> {
    Ok(folder.metadata()?.ino().to_string())
}

fn is_marked(path: &Path, folder: &File) -> bool {
    let found = fs::read_to_string(path.join(MARKER));
    found.is_ok_and(|found| marker_of(folder).is_ok_and(|own| own == found))
}

fn remove_abandoned(parent: &Path) {
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        let is_scratch = entry.file_name().to_string_lossy().starts_with(PREFIX);
        let is_folder = entry.file_type().is_ok_and(|kind| kind.is_dir());
        if is_scratch
            && is_folder
            && File::open(entry.path())
                .is_ok_and(|folder| is_marked(&entry.path(), &folder) && folder.try_lock().is_ok())
        {
            // It may be another user's.
            let _ = fs::remove_dir_all(entry.path());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_other_user_can_look_inside() {
        let parent = tempfile::tempdir().unwrap();
        let scratch = Scratch::create_in(parent.path()).unwrap();
        let mode = scratch.path().metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o700);
    }

    #[test]
    fn only_abandoned_folders_are_removed() {
        let parent = tempfile::tempdir().unwrap();
        let [abandoned, store, copy] =
            ["old", "logs", "copy"].map(|it| parent.path().join(format!("{PREFIX}{it}")));
        let marker = |folder| marker_of(&File::open(folder).unwrap()).unwrap();
        for folder in [&abandoned, &store, &copy] {
            fs::create_dir_all(folder.join("data")).unwrap();
        }
        for folder in [&abandoned, &copy] {
            fs::write(folder.join(MARKER), marker(&abandoned)).unwrap();
        }
        let nodes = [(); 2].map(|()| Scratch::create_in(parent.path()).unwrap());
        assert!(nodes[0].path().exists() && !abandoned.exists());
        drop(nodes);
        assert!(store.exists() && copy.exists());
        assert_eq!(fs::read_dir(&parent).unwrap().count(), 2);
    }
}
