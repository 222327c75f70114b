//! Remembers how files began, to tell apart those of one name that begin alike.
//!
//! `generations` compares a file with those beside it. For those that are gone or in other folders,
//! a note on this machine has the hashes of their first lines. A file that parts from every note
//! of its name is new, as is one that states no time and has another date in its name. The lines
//! that it shares with them get a mark.
//!
//! A file's note keeps its marks, also the one that `generations` gave it. Later runs use those, as
//! the files beside it may since have been deleted, written to or copied without their times.
//!
//! Invariant: notes give a line its first mark only if another file has stored it unmarked. So a
//! file that goes unmarked once they are lost is known as that one, and is not doubled.

use std::{
    env,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use super::{
    generations::{self, SharedOpening},
    request, source,
    text_line::Calendar,
};

const LINES_MAX: usize = 256;
/// The notes of a name are spread over so many files, by their first lines.
const FILES: u32 = 256;
/// In each file. The oldest are forgotten.
const NOTES_MAX: usize = 1_000;

/// How a generation begins.
#[derive(Serialize, Deserialize)]
pub struct Note {
    /// Of its first whole lines.
    hashes: Vec<u32>,
    /// Its name, if nothing but the date in that can tell it from another generation.
    dated_name: Option<String>,
    /// What it shared with the earlier generations beside it, when it was first loaded.
    beside: Option<SharedOpening>,
    /// What else it shared with other notes.
    shared: Option<SharedOpening>,
}

pub fn default_folder() -> Option<PathBuf> {
    let state = env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty());
    let state = (state.map(PathBuf::from)).or_else(|| Some(env::home_dir()?.join(".local/state")));
    Some(state?.join("stratum"))
}

impl Note {
    /// `None` if it has no whole line yet.
    pub fn of(path: &Path, beside: Option<SharedOpening>, calendar: Calendar) -> Option<Self> {
        let mut dated_name = generations::dated_name(path);
        let pieces = source::pieces_of(path).ok()?.map_while(Result::ok);
        let mut hashes = Vec::new();
        for piece in pieces.take(LINES_MAX).take_while(|it| it.ends_with(b"\n")) {
            let line = request::without_break(&piece);
            let [a, b, c, d, ..] = *blake3::hash(line).as_bytes();
            hashes.push(u32::from_le_bytes([a, b, c, d]));
            dated_name.take_if(|_| request::states_time(line, calendar));
        }
        (!hashes.is_empty()).then_some(Self {
            hashes,
            dated_name,
            beside,
            shared: None,
        })
    }

    /// Files this among the notes in `folder`, and gives its marks.
    pub fn file(self, folder: &Path) -> io::Result<Vec<SharedOpening>> {
        fs::create_dir_all(folder)?;
        let path = folder.join((self.hashes[0] % FILES).to_string());
        // Runs side by side must give a file the same mark.
        let lock = File::create(folder.join("lock"))?;
        lock.lock()?;
        let stored = fs::read(&path).unwrap_or_default();
        let mut notes = serde_json::from_slice(&stored).unwrap_or_default();
        let marks = self.add_to(&mut notes);
        let (text, draft) = (serde_json::to_vec(&notes)?, path.with_extension("new"));
        if text != stored {
            fs::write(&draft, text)?;
            fs::rename(draft, path)?;
        }
        Ok(marks)
    }

    fn add_to(mut self, notes: &mut Vec<Self>) -> Vec<SharedOpening> {
        let own = (notes.iter_mut())
            .filter(|it| self.may_be(it))
            .max_by_key(|it| (self.lines_shared_with(it), it.dated_name == self.dated_name));
        if let Some(own) = own {
            // Only a line that no earlier generation has shows that the note is not another's.
            if self.lines_shared_with(own) > self.lines_beside().max(own.lines_beside()) {
                self.beside = own.beside.clone();
            }
            self.shared = own.shared.clone();
            let marks = self.marks();
            if own.hashes.len() < self.hashes.len() {
                own.hashes = self.hashes;
            }
            return marks;
        }
        let own_mark = self.own_mark(notes);
        let taken = (notes.iter())
            .map(|it| (it.lines_beside(), self.lines_shared_with(it)))
            .filter(|(start, end)| start < end)
            .reduce(|all, it| (all.0.min(it.0), all.1.max(it.1)));
        self.shared = taken.map(|(start, end)| SharedOpening {
            lines: start.max(self.lines_beside()) as u64..end as u64,
            mark: own_mark.clone(),
        });
        // Files in two folders may each follow a generation of one name.
        let mut others = notes.iter().filter_map(|it| it.beside.as_ref());
        if let Some(beside) = &mut self.beside
            && others.any(|it| it.mark == beside.mark)
        {
            beside.mark = own_mark;
        }
        let marks = self.marks();
        notes.push(self);
        notes.drain(..notes.len().saturating_sub(NOTES_MAX));
        marks
    }

    /// Of its lines as far as the first that none of `notes` has.
    fn own_mark(&self, notes: &[Self]) -> String {
        let shared = notes.iter().map(|it| self.lines_shared_with(it)).max();
        let lines = self.hashes.iter().take(shared.unwrap_or(0) + 1);
        let hash = blake3::hash(&Vec::from_iter(lines.flat_map(|it| it.to_le_bytes())));
        format!("{:?} {}", self.dated_name, &hash.to_hex()[..16])
    }

    fn marks(&self) -> Vec<SharedOpening> {
        self.beside.iter().chain(&self.shared).cloned().collect()
    }

    fn lines_beside(&self) -> usize {
        self.beside.as_ref().map_or(0, |it| it.lines.end as usize)
    }

    /// Whether one could be the other, grown or copied.
    fn may_be(&self, other: &Self) -> bool {
        let names = self.dated_name.as_ref().zip(other.dated_name.as_ref());
        self.lines_shared_with(other) == self.hashes.len().min(other.hashes.len())
            && names.is_none_or(|(this, other)| this == other)
    }

    fn lines_shared_with(&self, other: &Self) -> usize {
        let pairs = self.hashes.iter().zip(&other.hashes);
        pairs.take_while(|(this, other)| this == other).count()
    }
}
