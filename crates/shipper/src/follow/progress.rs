//! What the load state says of how far a follower has come, and of what it can no longer send.

use std::collections::HashSet;

use stratum_cli::{output::counted, say};

use super::spool::Spool;
use crate::file_identity::{FileId, KnownFile, Transaction};

/// Of one file. It does not hold that open.
#[derive(Clone)]
pub struct Progress {
    pub known: KnownFile,
    pub acknowledged: u64,
}

impl Progress {
    /// Returns `false`, and saves nothing, if another process has found the file's successor.
    pub fn save(self, state: &mut Transaction, destination: &str) -> bool {
        let mut known = self.known;
        if let Some(other) = state.files().get(&known.id) {
            if (other.seen.inode, other.seen.born) != (known.seen.inode, known.seen.born) {
                return false;
            }
            if other.text.whole.bytes > known.text.whole.bytes {
                let path = known.seen.path();
                (known.text, known.seen) = (other.text.clone(), other.seen.clone());
                known.seen.move_to(&path);
            }
            known.is_emptied |= other.is_emptied;
            known.sent_lines = other.sent_lines.clone();
        }
        (known.sent_lines).insert(destination.to_owned(), self.acknowledged);
        state.put(known);
        true
    }
}

pub fn unsent_lines(file: &KnownFile, destination: &str) -> u64 {
    // The last follower may have had another key.
    let sent = (file.sent_lines.get(destination)).or(file.sent_lines.values().max());
    sent.map_or(0, |it| file.unsent_lines(*it))
}

/// Those that went while no follower ran, with lines that the last one had seen and not had acknowledged.
pub fn tell_missing_files(
    state: &mut Transaction,
    destination: &str,
    open: &HashSet<FileId>,
    spool: &Spool,
) {
    let unsent = |it: &KnownFile| unsent_lines(it, destination);
    // A copy with its label has its lines.
    let present = state.files().values().filter(|it| !it.is_gone());
    let marks = HashSet::<_>::from_iter(present.map(|it| it.label.mark.clone()));
    let is_missing = |it: &&KnownFile| {
        unsent(it) > 0 && !open.contains(&it.id) && !marks.contains(&it.label.mark)
    };
    for mut file in Vec::from_iter(state.files().values().filter(is_missing).cloned()) {
        if spool.tell_copy_of_others(&file) {
            continue;
        }
        say!(
            "{} has gone or was emptied, and at least {} of it may not have been stored",
            file.seen.path().display(),
            counted(unsent(&file), "line")
        );
        file.sent_lines.clear();
        state.put(file);
    }
}
