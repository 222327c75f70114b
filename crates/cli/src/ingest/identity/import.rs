//! The notes of the loaders up to commit c796b1d, in `openings/`. They say under which uids those
//! stored the first lines of each file.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    ops::Range,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use stratum_model::{Nanos, SECOND};

use super::{
    Owner,
    labels::Label,
    names,
    notes::{self, Note, Sighting},
    opening::{HASHED_LINES_MIN, Opening},
    uid::former_hasher,
};

/// How an earlier loader stored a file.
#[derive(Clone, Serialize, Deserialize)]
pub struct Former {
    /// How many lines its note covered.
    pub lines: u64,
    /// Where two overlap, the first counts.
    marks: Vec<Mark>,
    /// Commit 646a48f may have stored the lines up to this time, as it misread them.
    pub misread_until: Option<Nanos>,
    /// It was taken for a file in another replica's folder, so only that one's lines were stored.
    #[serde(default)]
    pub is_replicas: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct Mark {
    lines: Range<u64>,
    mark: String,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct OldNote {
    hashes: Vec<u32>,
    lines: u64,
    bytes: u64,
    digest: String,
    is_open: bool,
    beside: Option<Mark>,
    shared: Option<Mark>,
    marks: Vec<Mark>,
    sightings: Vec<OldSighting>,
    misread_until: Option<Nanos>,
}

#[derive(Deserialize)]
struct OldSighting {
    folder: String,
    name: String,
    inode: Option<u64>,
    born: Option<u64>,
    written: u64,
}

impl Former {
    /// Of a file with this opening: its note ended once it had 256 lines and one with a time.
    pub fn is_cut(&self, opening: &Opening) -> bool {
        self.lines >= HASHED_LINES_MIN as u64
            && opening.dated_lines.is_some_and(|it| it <= self.lines)
    }

    pub fn mark_of(&self, line: u64) -> Option<&str> {
        let found = self.marks.iter().find(|it| it.lines.contains(&line))?;
        Some(&found.mark)
    }
}

/// What has been taken over. An earlier loader may run again, and note more.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Imported {
    /// The time of the last write to each file of their notes.
    shards: BTreeMap<String, u64>,
    /// The path, the inode and the time of last write of each sighting.
    sightings: BTreeSet<(PathBuf, u64, u64)>,
}

impl Imported {
    /// One for each further place at which a file of this `owner` was seen, oldest first.
    pub fn further_notes(&mut self, state_dir: &Path, owner: &Owner) -> Vec<Note> {
        let entries = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
        let mut notes = Vec::new();
        for folder in entries(&state_dir.join("openings")) {
            for shard in entries(&folder.path()).filter(|it| it.path().extension().is_none()) {
                let written =
                    (shard.metadata().and_then(|it| it.modified())).map_or(0, notes::nanos);
                let name = format!(
                    "{}/{}",
                    folder.file_name().display(),
                    shard.file_name().display()
                );
                if self.shards.insert(name, written) == Some(written) {
                    continue;
                }
                let bytes = fs::read(shard.path()).unwrap_or_default();
                let old: Vec<OldNote> = serde_json::from_slice(&bytes).unwrap_or_default();
                // Only the folder's name says for which service and host they were.
                let is_owners = |it: &Note| {
                    folder.file_name()
                        == former_hasher(&it.label.name, owner).finalize().to_hex()[..32]
                };
                notes.extend(old.iter().flat_map(OldNote::converted).filter(is_owners));
            }
        }
        let key = |it: &Note| (it.file.path(), it.file.inode, it.file.written);
        notes.retain(|it| !self.sightings.contains(&key(it)));
        self.sightings.extend(notes.iter().map(key));
        notes.sort_by_key(|it| it.file.written);
        notes
    }
}

impl OldNote {
    fn converted(&self) -> impl Iterator<Item = Note> {
        let whole_lines = self.lines.saturating_sub(self.is_open.into());
        self.sightings.iter().map(move |seen| {
            // They took equal files of several machines for one, whose further lines must all be kept.
            let is_replica =
                |it: &OldSighting| names::are_folders_of_replicas(&it.folder, &seen.folder);
            let is_original = |it: &OldSighting| it.born.is_some_and(|born| born <= it.written);
            let is_same = |it: &OldSighting| {
                let has_time =
                    it.written == seen.written && !it.written.is_multiple_of(SECOND as u64);
                it.folder == seen.folder
                    || (has_time && !(is_replica(it) && is_original(it) && is_original(seen)))
            };
            let first = self.sightings.iter().find(|it| is_same(it)).unwrap_or(seen);
            let mut earlier = self.sightings.iter().take_while(|it| !is_same(it));
            let seed = names::original_name(&seen.name);
            let marks = self.beside.iter().chain(&self.shared).chain(&self.marks);
            let label = Label {
                name: seed.clone(),
                mark: format!(
                    "{} {} {:?} {}/{}",
                    self.digest, first.written, first.born, first.folder, first.name
                ),
                lines: 0,
                former: Some(Former {
                    lines: self.lines,
                    marks: marks.cloned().collect(),
                    misread_until: self.misread_until,
                    is_replicas: earlier.any(is_replica),
                }),
            };
            // They noted the name of a link, and the inode that it led to.
            let path = Path::new(&seen.folder).join(&seen.name);
            let (folder, name) = super::folder_and_name(&path.canonicalize().unwrap_or(path));
            let file = Sighting {
                folder,
                name,
                seed,
                inode: seen.inode.unwrap_or(0),
                born: seen.born,
                written: seen.written,
                block: None,
                existed: seen.written.min(seen.born.unwrap_or(u64::MAX)),
                is_handled: false,
                opening: Opening {
                    hashes: self
                        .hashes
                        .iter()
                        .take(whole_lines as usize)
                        .copied()
                        .collect(),
                    lines: self.lines,
                    bytes: self.bytes,
                    digest: self.digest.clone(),
                    ..Opening::default()
                },
            };
            Note {
                file,
                label,
                until: None,
                has_made_way: false,
                is_taken: false,
                is_new: false,
                is_dropped: false,
                day: notes::today(),
            }
        })
    }
}
