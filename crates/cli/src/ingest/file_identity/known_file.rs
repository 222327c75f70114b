//! What the load state has of one file.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stratum_model::Nanos;

use super::{fingerprint::Fingerprint, observation::FileObservation, uid::Label};

pub type FileId = u64;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct KnownFile {
    /// It stays with the text, through renaming and packing.
    pub id: FileId,
    pub label: Label,
    pub seen: FileObservation,
    pub text: Fingerprint,
    /// Its inode was since seen without that text.
    pub is_emptied: bool,
    /// When a follower saw it be emptied, or leave its path.
    pub left_at: Option<Nanos>,
    /// How many lines followers have had acknowledged, by a hash of where they send.
    pub sent_lines: BTreeMap<String, u64>,
}

impl KnownFile {
    /// Whether its path no longer has it.
    pub fn is_gone(&self) -> bool {
        self.is_emptied || !self.seen.is_in_place()
    }
}
