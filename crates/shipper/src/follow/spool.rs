//! Copies of deleted files whose lines cannot be sent yet, which would otherwise go with this process.
//!
//! Each list of patterns has a folder, which also has a note of those patterns. A follower takes over another
//! list's copy of a file that its own patterns match, unless that is owed to another store or key.
//!
//! Invariant: a copy has its name only once it has had all of its file, so it ends where a write did.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use itertools::Itertools;
use nix::sys::statvfs::fstatvfs;
use stratum_cli::say;

use super::listing::{Patterns, paths_in};
use crate::{
    file_identity::{KnownFile, name_of},
    source::Source,
};

/// One call copies no more, so that a large file does not hold up the polls.
const STEP_BYTES: u64 = 16 << 20;

const FOLDER_PREFIX: &str = "spool-";
/// The patterns, as a shell takes them.
const NOTE: &str = "patterns";

/// Of the followers with one list of patterns.
pub struct Spool {
    folder: PathBuf,
    note: String,
    /// The folders of other lists.
    others: Vec<PathBuf>,
}

impl Spool {
    pub fn new(state_folder: &Path, patterns: &Patterns) -> Self {
        let folder = state_folder.join(format!("{FOLDER_PREFIX}{}", patterns.hash()));
        let quoted = |it: &String| format!("'{}'", it.replace('\'', r"'\''"));
        let is_other = |it: &PathBuf| name_of(it).starts_with(FOLDER_PREFIX) && *it != folder;
        Self {
            note: patterns.absolute.iter().map(quoted).join(" "),
            others: paths_in(state_folder).filter(is_other).collect(),
            folder,
        }
    }

    fn create_folder(&self) -> io::Result<()> {
        fs::create_dir_all(&self.folder)?;
        fs::write(self.folder.join(NOTE), &self.note)
    }

    fn copy_of_others(&self, known: &KnownFile) -> Option<PathBuf> {
        let mut paths = self.others.iter().map(|it| it.join(name_of_copy(known)));
        paths.find(|it| it.exists())
    }

    /// Moves another list's copy of the file here, if there is one.
    pub fn take_over(&self, known: &KnownFile) -> io::Result<()> {
        self.copy_of_others(known).map_or(Ok(()), |copy| {
            self.create_folder()?;
            fs::rename(copy, self.path_of(known))
        })
    }

    /// Says how to send the file, if another list has a copy of it. Returns whether one has.
    pub fn tell_copy_of_others(&self, known: &KnownFile) -> bool {
        let Some(copy) = self.copy_of_others(known) else {
            return false;
        };
        let patterns = fs::read_to_string(copy.with_file_name(NOTE));
        say!(
            "{} was deleted with unsent lines, and a follower with other patterns has kept it as {}. \
             To send it, give that follower's flags to: stratum ingest --follow {}",
            known.seen.path().display(),
            copy.display(),
            patterns.as_deref().unwrap_or("ITS PATTERNS")
        );
        true
    }

    /// Copies the next part of `source`, and returns whether any is left.
    pub fn keep(&self, known: &KnownFile, source: &Source) -> io::Result<bool> {
        let whole = self.path_of(known);
        let path = match whole.metadata() {
            Ok(copy) if copy.len() >= source.length => return Ok(false),
            Ok(_) => whole.clone(),
            Err(_) => whole.with_extension("part"),
        };
        self.create_folder()?;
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
        let mut paths: HashSet<_> =
            (paths_in(&self.folder).filter(|it| !it.ends_with(NOTE))).collect();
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

    fn path_of(&self, known: &KnownFile) -> PathBuf {
        self.folder.join(name_of_copy(known))
    }
}

/// A successor takes over the id, but has another inode.
fn name_of_copy(known: &KnownFile) -> String {
    format!("{}-{}", known.id, known.seen.inode)
}
