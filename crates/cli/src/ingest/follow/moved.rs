//! Finds what rotation has taken out of the patterns while no follower ran, as to `app.1.log` or an `olddir`.
//!
//! Such a name alone shows nothing, since it may be another program's. So this takes two steps:
//!
//! 1. It looks for the file that was being followed, in its folder and in those below.
//! 2. That file's new name shows how its log is rotated. Later files beside it that are named in the same way
//!    are the generations that came after it.

use std::{
    fs::{self, Metadata},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use itertools::Itertools;

use super::listing::{Inode, Listed, inode_of};
use crate::ingest::{
    file_identity::{KnownFile, name_of, names, written_at},
    source::Source,
};

struct Entry {
    path: PathBuf,
    name: String,
    metadata: Metadata,
}

pub fn find_moved<'f>(files: impl Iterator<Item = &'f KnownFile>) -> Vec<(Inode, Listed)> {
    let mut found = Vec::new();
    for (folder, files) in files.into_group_map_by(|it| &it.seen.folder) {
        let (folders, mut entries): (Vec<_>, Vec<_>) =
            entries_of(Path::new(folder)).partition(|it| it.metadata.is_dir());
        entries.extend(folders.iter().flat_map(|it| entries_of(&it.path)));
        entries.retain(|it| it.metadata.is_file());
        for known in files {
            for moved in entries.iter().filter(|it| it.is_made_of(known)) {
                let is_later = |it: &Entry| {
                    written_at(&it.metadata) >= known.seen.written
                        && it.path.parent() == moved.path.parent()
                        && names::are_rotated_alike(&it.name, &moved.name, &known.seen.name)
                };
                for entry in entries.iter().filter(|it| is_later(it)).chain([moved]) {
                    let (path, log) = (entry.path.clone(), known.seen.path());
                    found.push((inode_of(&entry.metadata), Listed { path, log }));
                }
            }
        }
    }
    found
}

fn entries_of(folder: &Path) -> impl Iterator<Item = Entry> + use<> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter_map(|it| {
        let (path, metadata) = (it.path(), it.metadata().ok()?);
        let name = name_of(&path);
        Some(Entry {
            path,
            name,
            metadata,
        })
    })
}

impl Entry {
    /// Where the file system keeps no births, an inode's number may have been used again, and an archive has
    /// another inode anyway. The text must then show it.
    fn is_made_of(&self, known: &KnownFile) -> bool {
        let seen = &known.seen;
        let has_its_number = seen.born.is_none() && self.metadata.ino() == seen.inode;
        let may_be_its_archive = || {
            known.text.timed_lines.is_some()
                && written_at(&self.metadata) >= seen.written
                && names::is_archive(&self.name)
                && names::extends(&self.name, &seen.name)
                && known.is_gone()
        };
        let has_its_text = || Source::open(&self.path).and_then(|it| known.text.is_start_of(&it));
        seen.is_inode_of(&self.name, &self.metadata)
            || ((has_its_number || may_be_its_archive()) && has_its_text().unwrap_or(false))
    }
}
