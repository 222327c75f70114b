//! Writes that a stopping node could not even leave in the bucket. They wait on its disk, as they would there.
//!
//! Invariant: a file has its name only once it is whole, and is deleted only once the bucket has it.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use tempfile::NamedTempFile;

/// A folder that outlasts the process. The nodes of one store may share it.
#[derive(Clone)]
pub struct Spool(pub Arc<Path>);

impl Spool {
    pub fn keep(&self, key: &str, bytes: &[u8]) -> io::Result<()> {
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&self.0)?;
        let mut draft = self.draft()?;
        draft.write_all(bytes)?;
        draft.as_file().sync_data()?;
        draft.persist(self.0.join(key))?;
        File::open(&self.0)?.sync_all()
    }

    /// Each is named by its idempotency key.
    pub fn files(&self) -> io::Result<Vec<PathBuf>> {
        let entries = match fs::read_dir(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?.collect::<io::Result<Vec<_>>>()?,
        };
        let is_draft = |it: &fs::DirEntry| it.file_name().to_string_lossy().starts_with('.');
        let whole = entries.into_iter().filter(|it| !is_draft(it));
        let mut files = Vec::from_iter(whole.map(|it| it.path()));
        if !files.is_empty() {
            self.draft()?;
        }
        files.sort_by_cached_key(|it| it.metadata().and_then(|it| it.modified()).ok());
        Ok(files)
    }

    /// Fails unless the folder is this user's alone. Anyone may make one of its name among the temporary files,
    /// and a file there says for which tenant it is.
    fn draft(&self) -> io::Result<NamedTempFile> {
        let (folder, draft) = (self.0.symlink_metadata()?, NamedTempFile::new_in(&self.0)?);
        let is_own = folder.is_dir() && folder.uid() == draft.as_file().metadata()?.uid();
        match is_own && folder.mode() & 0o002 == 0 {
            true => Ok(draft),
            false => Err(io::Error::other("other users can write to that folder")),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_folder_that_others_can_write_is_not_used() {
        let root = tempfile::tempdir().unwrap();
        let spool = Spool(root.path().join("spool").into());
        spool.keep("a", b"up").unwrap();
        assert_eq!(spool.files().unwrap(), [spool.0.join("a")]);
        fs::set_permissions(&spool.0, PermissionsExt::from_mode(0o777)).unwrap();
        assert!(spool.files().is_err() && spool.keep("b", b"up").is_err());
    }
}
