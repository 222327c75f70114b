//! What the load state has of one file.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stratum_model::Nanos;

use super::{
    fingerprint::Fingerprint,
    observation::{FileObservation, now},
    uid::Label,
};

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
    /// A follower saw more than that text, and had not read it yet.
    #[serde(default)]
    pub has_unread_text: bool,
    /// When its text was first seen to be timed.
    pub timed_at: Option<Nanos>,
    /// The `log.file.name` that followers give its lines.
    pub log_name: Option<String>,
    /// A hash of the patterns of the last follower that opened it.
    pub followed_by: Option<String>,
    /// So many lines may have been sent by a release that read `[]` as text. `None` until the file is next seen.
    pub earlier_lines: Option<u64>,
}

impl KnownFile {
    pub fn new(label: Label, seen: FileObservation, text: Fingerprint) -> Self {
        Self {
            id: rand::random(),
            earlier_lines: label.imported.is_none().then_some(0),
            label,
            seen,
            text,
            is_emptied: false,
            left_at: None,
            sent_lines: BTreeMap::new(),
            has_unread_text: false,
            timed_at: None,
            log_name: None,
            followed_by: None,
        }
    }

    pub fn note_if_timed(&mut self) {
        self.timed_at = self.timed_at.or(self.text.timed_lines.map(|_| now()));
    }

    /// At least so many have been seen beyond those that were `sent`.
    pub fn unsent_lines(&self, sent: u64) -> u64 {
        (self.text.whole_lines().saturating_sub(sent)).max(self.has_unread_text.into())
    }

    pub fn was_followed(&self) -> bool {
        !self.sent_lines.is_empty()
    }

    /// Whether its path no longer has it.
    pub fn is_gone(&self) -> bool {
        self.is_emptied || !self.seen.is_in_place()
    }
}
