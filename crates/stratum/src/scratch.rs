//! A node's own folder for its cache and spills. It goes when the node exits or, after a crash,
//! when the next starts.

use std::{
    fs::{self, File, Permissions},
    io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

const PREFIX: &str = "stratum-scratch-";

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
        // What cannot be removed now is found again at the next start.
        let _ = fs::remove_dir_all(&self.path);
    }
}

fn remove_abandoned(parent: &Path) {
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        let is_scratch = entry.file_name().to_string_lossy().starts_with(PREFIX);
        let is_folder = entry.file_type().is_ok_and(|kind| kind.is_dir());
        if is_scratch
            && is_folder
            && File::open(entry.path()).is_ok_and(|folder| folder.try_lock().is_ok())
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
        let [abandoned, foreign] =
            ["stratum-scratch-old", "notes"].map(|name| parent.path().join(name));
        fs::create_dir_all(abandoned.join("spill")).unwrap();
        fs::create_dir(&foreign).unwrap();
        let nodes = [(); 2].map(|()| Scratch::create_in(parent.path()).unwrap());
        assert!(nodes[0].path().exists() && foreign.exists() && !abandoned.exists());
        drop(nodes);
        assert_eq!(fs::read_dir(&parent).unwrap().count(), 1);
    }
}
