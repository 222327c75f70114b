//! What a node last read from the metadata DB itself. `leaderless` decides when it does.

use std::sync::atomic::AtomicBool;

use tokio::sync::Mutex;

use super::contact::Heard;
use crate::state::State;

#[derive(Default)]
pub struct Leaderless {
    /// Whether no node can lead, and the last reading worked.
    pub(super) is_on: AtomicBool,
    /// Whether any reading was of a backup's snapshot.
    pub(super) has_read_backup: AtomicBool,
    pub(super) last: Mutex<Option<Reading>>,
}

#[derive(Clone)]
pub struct Reading {
    pub state: State,
    /// As a leader with that state would have answered.
    pub heard: Heard,
    /// Whether the metadata DB and the last commit's copy end at different versions. The bucket may have
    /// refused one of the two writes, or lost it after the ack. The heartbeat then has the earlier.
    pub is_in_doubt: bool,
}
