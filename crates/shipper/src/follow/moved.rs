//! Files that rotation takes out of the patterns, as to `app.1.log` or an `olddir`.
//!
//! Such a name shows nothing, since it may be another program's. So only the file that was being followed is
//! read there, found by its inode. Later generations need a pattern, and the follower asks for one as soon as
//! it sees that a log is rotated in this way.

use std::{
    collections::HashSet,
    fs::{self, Metadata},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use itertools::Itertools;
use stratum_cli::say;

use super::{
    empty::EmptyLog,
    listing::{Inode, Listed, inode_of},
};
use crate::{
    file_identity::{FileObservation, KnownFile, name_of},
    source::Source,
};

/// Each may be a job's, with a name of its own.
const WARNED_LOGS_MAX: usize = 10_000;

/// Looks for each of the `files` and the `empty` logs in its folder, and in those just below.
pub fn find_moved<'f>(
    files: impl Iterator<Item = &'f KnownFile>,
    empty: &'f [EmptyLog],
) -> Vec<(Inode, Listed)> {
    let sought = files
        .map(|it| (&it.seen, Some(it)))
        .chain(empty.iter().map(|it| (&it.seen, None)));
    let mut found = Vec::new();
    for (folder, files) in sought.into_group_map_by(|it| &it.0.folder) {
        let (folders, mut entries): (Vec<_>, Vec<_>) =
            entries_of(Path::new(folder)).partition(|it| it.1.is_dir());
        entries.extend(folders.iter().flat_map(|it| entries_of(&it.0)));
        for ((seen, known), (path, metadata)) in files.into_iter().cartesian_product(&entries) {
            if metadata.is_file() && has_inode_of(seen, known, path, metadata) {
                let (path, log) = (path.clone(), known.map_or_else(|| seen.path(), log_of));
                found.push((inode_of(metadata), Listed { path, log }));
            }
        }
    }
    found
}

fn entries_of(folder: &Path) -> impl Iterator<Item = (PathBuf, Metadata)> + use<> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter_map(|it| Some((it.path(), it.metadata().ok()?)))
}

/// Where the file system keeps no births, the number may have been used again. The text must then show it.
fn has_inode_of(
    seen: &FileObservation,
    known: Option<&KnownFile>,
    path: &Path,
    metadata: &Metadata,
) -> bool {
    let has_its_text = |known: &KnownFile| {
        (Source::open(path).and_then(|it| known.text.is_start_of(&it))).unwrap_or(false)
    };
    metadata.ino() == seen.inode
        && (seen.is_inode_of(&name_of(path), metadata)
            || (seen.born.is_none() && known.is_some_and(has_its_text)))
}

/// The path that all generations of a file's log have had.
pub fn log_of(file: &KnownFile) -> PathBuf {
    Path::new(&file.seen.folder).join(file.log_name.as_ref().unwrap_or(&file.label.name))
}

/// The latest file of each log. Older ones are deleted in the ordinary course of rotation.
pub fn latest_of<'f>(
    files: impl Iterator<Item = &'f KnownFile>,
) -> impl Iterator<Item = &'f KnownFile> {
    let logs = files.into_grouping_map_by(|it| log_of(it));
    logs.max_by_key(|_, it| it.seen.written).into_values()
}

/// Whether rotation may have taken a file that is not found. A pod's folder goes with its logs, and a file that
/// was seen to go had no successor unless its path has one now.
pub fn may_have_been_rotated(file: &KnownFile) -> bool {
    match file.left_at {
        Some(_) => file.seen.path().exists(),
        None => Path::new(&file.seen.folder).exists(),
    }
}

/// Asks for a pattern, once for each log.
#[derive(Default)]
pub struct Warnings(HashSet<PathBuf>);

impl Warnings {
    pub fn tell(&mut self, log: PathBuf, what_happened: &str) {
        if self.0.len() >= WARNED_LOGS_MAX {
            self.0.clear();
        }
        if self.0.insert(log.clone()) {
            say!(
                "{}: {what_happened}. Add a pattern for the names that rotation gives this log. \
                 Without one, what it rotates while the follower is down is not shipped",
                log.display()
            );
        }
    }
}
