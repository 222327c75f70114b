//! Reads the first format of the load state: numbered files of JSON, beside which the journal is made.
//!
//! It knew a text only as far as the line that made it *distinctive*, which whole seconds could do too.
//! From there on, and from the line that made it *long* if the file had the claim to that, lines had no
//! mark. They keep those uids, and later lines get a mark of their file's own.

use std::{collections::BTreeMap, fs, io, path::Path};

use serde::Deserialize;
use stratum_cli::say;
use stratum_model::Nanos;

use super::{
    fingerprint::{Fingerprint, Prefix},
    known_file::KnownFile,
    observation::{FileObservation, changed_at, name_of, nanos},
    uid::{ImportedScopes, Label},
};

#[derive(Deserialize)]
struct Shard {
    notes: Vec<Note>,
    /// By a long text and a name: the mark of the file that has the claim.
    claims: BTreeMap<String, String>,
}

#[derive(Deserialize)]
struct Note {
    file: Sighting,
    label: NoteLabel,
    /// Another text was since seen at its path, in the same inode unless it `has_made_way`.
    until: Option<u64>,
    #[serde(default)]
    has_made_way: bool,
    /// Its text was since found at another path, which has a note of its own.
    is_taken: bool,
}

#[derive(Deserialize)]
struct NoteLabel {
    name: String,
    mark: String,
    lines: u64,
}

#[derive(Deserialize)]
struct Sighting {
    folder: String,
    name: String,
    inode: u64,
    born: Option<Nanos>,
    written: Nanos,
    #[serde(default)]
    block: Option<u64>,
    opening: Opening,
}

#[derive(Deserialize)]
struct Opening {
    #[serde(flatten)]
    prefix: Prefix,
    is_distinctive: bool,
    #[serde(default)]
    is_fine: bool,
    long: Option<(u64, String)>,
}

pub fn known_files(folder: &Path) -> io::Result<Vec<KnownFile>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if name_of(&path).parse::<u32>().is_err() {
            continue;
        }
        match serde_json::from_slice::<Shard>(&fs::read(&path)?) {
            Ok(Shard { notes, claims }) => {
                files.extend(notes.into_iter().filter_map(|it| it.convert(&claims)));
            }
            Err(error) => say!(
                "{} is damaged ({error}), so some files may be stored again",
                path.display()
            ),
        }
    }
    Ok(files)
}

impl Note {
    fn convert(self, claims: &BTreeMap<String, String>) -> Option<KnownFile> {
        let Self { file, label, .. } = self;
        let mut seen = FileObservation {
            folder: file.folder,
            name: file.name,
            inode: file.inode,
            born: file.born,
            written: file.written,
            changed: file.written,
            // No file has it, so each is read once more.
            length: 0,
            block: file.block,
        };
        let current = seen.path().metadata().ok();
        let unchanged = current.filter(|it| {
            seen.is_inode_of(&seen.name, it) && it.modified().ok().map(nanos) == Some(seen.written)
        });
        match unchanged {
            // That format did not keep this time.
            Some(current) => seen.changed = changed_at(&current),
            None if self.is_taken => return None,
            None => {}
        }
        let opening = file.opening;
        let named_lines = match opening.is_distinctive {
            true => opening.prefix.lines,
            false => u64::MAX,
        };
        let claimed = (opening.long).filter(|(_, digest)| {
            claims.get(&format!("{digest} long {}", label.name)) == Some(&label.mark)
        });
        let id = rand::random();
        let imported = ImportedScopes {
            marked_lines: claimed.map_or(named_lines, |it| it.0).max(label.lines),
            named_lines,
            lines: match (opening.is_fine, opening.is_distinctive) {
                (true, _) => Some(u64::MAX),
                (false, true) => None,
                (false, false) => Some(opening.prefix.lines),
            },
            earlier_lines: None,
            mark: label.mark,
        };
        let label = Label {
            name: label.name,
            mark: format!("imported {id}"),
            is_twin: false,
            imported: Some(imported),
        };
        let text = Fingerprint {
            unique: opening.is_fine.then(|| opening.prefix.clone()),
            whole: opening.prefix,
            ..Fingerprint::default()
        };
        Some(KnownFile {
            id,
            is_emptied: self.until.is_some() && !self.has_made_way,
            ..KnownFile::new(label, seen, text)
        })
    }
}
