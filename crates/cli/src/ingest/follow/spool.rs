//! Copies of deleted files whose lines cannot be sent yet, which would otherwise go with this process.
//!
//! Invariant: a copy has its name only once it has had all of its file, so it ends where a write did.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::PathBuf,
    sync::Arc,
};

use nix::sys::statvfs::fstatvfs;

use crate::ingest::{file_identity::KnownFile, source::Source};

/// One call copies no more, so that a large file does not hold up the polls.
const STEP_BYTES: u64 = 16 << 20;

/// Of the followers with one list of patterns.
pub struct Spool(pub PathBuf);

impl Spool {
    /// Copies the next part of `source`, and returns whether any is left.
    pub fn keep(&self, known: &KnownFile, source: &Source) -> io::Result<bool> {
        let whole = self.path_of(known);
        let path = match whole.metadata() {
            Ok(copy) if copy.len() >= source.length => return Ok(false),
            Ok(_) => whole.clone(),
            Err(_) => whole.with_extension("part"),
        };
        fs::create_dir_all(&self.0)?;
        let mut options = File::options();
        let copy = options
            .create(true)
            .truncate(false)
            .write(true)
            .mode(0o600)
            .open(&path)?;
        let (start, disk) = (copy.metadata()?.len(), fstatvfs(&copy)?);
        let rest = source.length.saturating_sub(start);
        // The load state needs room too, and so may the logs.
        if 2 * u128::from(rest)
            > u128::from(disk.blocks_available()) * u128::from(disk.fragment_size())
        {
            return Err(ErrorKind::StorageFull.into());
        }
        let mut bytes = vec![0; rest.min(STEP_BYTES) as usize];
        source.file.read_exact_at(&mut bytes, start)?;
        copy.write_all_at(&bytes, start)?;
        if rest <= STEP_BYTES {
            copy.sync_data()?;
            fs::rename(path, whole)?;
        }
        Ok(rest > STEP_BYTES)
    }

    /// What this fails to delete, the next start does.
    pub fn discard(&self, known: &KnownFile) {
        let path = self.path_of(known);
        fs::remove_file(path.with_extension("part")).ok();
        fs::remove_file(path).ok();
    }

    /// The copies of those `files` that have one. All others are deleted.
    pub fn restore<'k>(
        &self,
        files: impl Iterator<Item = &'k KnownFile>,
    ) -> io::Result<Vec<(KnownFile, Source)>> {
        let entries = fs::read_dir(&self.0).into_iter().flatten().flatten();
        let mut paths = HashSet::<_>::from_iter(entries.map(|it| it.path()));
        let open = |known: &KnownFile| {
            let copy = Arc::new(File::open(self.path_of(known))?);
            Ok((
                known.clone(),
                Source::once_settled(copy, known.seen.path())?,
            ))
        };
        let copies = files.filter(|it| paths.remove(&self.path_of(it))).map(open);
        let copies = copies.collect::<io::Result<_>>()?;
        paths.into_iter().try_for_each(fs::remove_file)?;
        Ok(copies)
    }

    /// A successor takes over the id, but has another inode.
    fn path_of(&self, known: &KnownFile) -> PathBuf {
        self.0.join(format!("{}-{}", known.id, known.seen.inode))
    }
}
