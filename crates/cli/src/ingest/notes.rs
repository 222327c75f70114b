//! Remembers how files began, to tell apart those of one name that begin alike.
//!
//! `generations` compares a file with those beside it. For those that are gone or in other folders,
//! a note on this machine has the hashes of their first lines. A file that parts from every note
//! of its name is new, as is one that states no time and has another date in its name. The lines
//! that it shares with them get a mark, which its own note keeps for later runs.
//!
//! Invariant: to lose the notes doubles nothing. The shared lines then go unmarked, and are known
//! as those of the first generation that had them.

use std::{
    env,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use super::{generations::SharedOpening, request, source, text_line::Calendar};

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
    shared: Option<SharedOpening>,
}

pub fn default_folder() -> Option<PathBuf> {
    let state = env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty());
    let state = (state.map(PathBuf::from)).or_else(|| Some(env::home_dir()?.join(".local/state")));
    Some(state?.join("stratum"))
}

impl Note {
    /// `None` if it has no whole line yet.
    pub fn of(path: &Path, mut dated_name: Option<String>, calendar: Calendar) -> Option<Self> {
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
            shared: None,
        })
    }

    /// Files this among the notes in `folder`, and gives the lines that it shares with other
    /// generations there, after the first `marked`, which have a mark already.
    pub fn file(self, folder: &Path, marked: u64) -> io::Result<Option<SharedOpening>> {
        fs::create_dir_all(folder)?;
        let path = folder.join((self.hashes[0] % FILES).to_string());
        // Runs side by side must give a file the same mark.
        let lock = File::create(folder.join("lock"))?;
        lock.lock()?;
        let stored = fs::read(&path).unwrap_or_default();
        let mut notes = serde_json::from_slice(&stored).unwrap_or_default();
        let shared = self.add_to(&mut notes, marked);
        let (text, draft) = (serde_json::to_vec(&notes)?, path.with_extension("new"));
        if text != stored {
            fs::write(&draft, text)?;
            fs::rename(draft, path)?;
        }
        Ok(shared)
    }

    fn add_to(mut self, notes: &mut Vec<Self>, marked: u64) -> Option<SharedOpening> {
        let own = (notes.iter_mut())
            .filter(|it| self.may_be(it))
            .max_by_key(|it| (self.lines_shared_with(it), it.dated_name == self.dated_name));
        if let Some(own) = own {
            if own.hashes.len() < self.hashes.len() {
                own.hashes = self.hashes;
            }
            return own.shared.clone();
        }
        let shared = notes.iter().map(|it| self.lines_shared_with(it)).max();
        self.shared = shared.map(|lines| SharedOpening {
            lines: marked..lines as u64,
            mark: format!("{:?} {:?}", self.dated_name, self.hashes.get(lines)),
        });
        let shared = self.shared.clone();
        notes.push(self);
        notes.drain(..notes.len().saturating_sub(NOTES_MAX));
        shared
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
